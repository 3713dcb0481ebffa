# Test commands had not met their neighbours

**Test commands were taken out before 0.16.0.** Commit 299ab9cb has the code.

They were built beside `judge` and the assertions of VMs, and tested alone. No release had these bugs. A model that had not written the code found them by reading it and by trying odd input.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `judge` passed a run whose test command had failed, even with the run's own scenario. | Only the reader of scenarios added the check `test-commands`. | Both readers call one function. |
| A VM's `setup_complete` was never heard, and its broken assertions failed nothing. | Only process guests got the device for assertions, since VMs had had none. | Every guest gets it. |
| `kill: {at: ROUTER}` and `faults: {among: {at: ROUTER}}` struck `simclock-tests`, and the run failed with "Address already in use". | That guest is at the router of the first guest that has commands. | Choosing guests by their router leaves it out, and `among` refuses its name. |

`judge --out` also took a new folder inside the results, which it promises not to change. It refuses that now.

**Tests:** `compose/test_test_commands.py` has one for each. `recovery/test_features_together.py` is new: Redis in process guests and a VM, with test commands, drawn and aimed faults, a reseed and second cards, goes through a saved state, a drain, an addition and two losses. It found no wrong result.

**Left as it is:** a `log` range whose ends differ by a factor just over a power of two, such as `10ms..25ms log`, draws its last, partial doubling too often: there, 30% of the time where 24% is right. The cause is the narrower span in `draw_log_uniform`. Mending it would change what existing seeds draw.
