# Under `cpu: measured`, a wild store changed another guest

**Showed as.** A measured guest stored to a neighbour's data, or to the tables by which all the worker's translations return, and got no fault.

**Found by:** a review of the known issues.

**Cause.** Its code runs in place, so it has no fence, and it ran inside the worker.

**Fix.** It always gets a host process, which has no other guest's memory. What that process shares with the worker is read-only while the guest runs. The host is asked which mappings those are.
Each opens again at our own first store to it, which an ordinary call never makes.

**Test.** `machine/test_measured_guests_apart.py`.

**Cost.** A measured Redis with 50 clients, in five alternating runs on a busy machine:

| | requests in a virtual second | CPU seconds |
| --- | --- | --- |
| In the worker | 133,000 to 144,000 | 1.7 to 2.1 |
| In its own process, with shutters | 134,000 to 152,000 | 1.8 to 2.2 |
| With its arena protected too | 70,000 to 83,000 | 7.2 to 8.1 |

**A failed try, and what is still open.** The guest's own kernel, and its process's private copy of simclock, can still be hit. The last row is a trial that protected just the arena round each burst.
It halved the server's speed in *virtual* time, though the calls themselves were not timed, probably because each empties the TLB. That is a wrong answer in every run, to catch a rare one, so it was taken out.
Running from translations would charge the guest for them: 1.5 to 2.1 times, before the fence. Protection keys need no flush and are left to try; our machines have none.
`test_a_wild_store_to_the_workers_data_faults[measured]` is still expected to fail.

**`rdrand`** stays the host's for the same reason. Only a hypervisor can trap it, and [patching it out of code](../../decisions/machine/translating-free.md) missed cases. A measured run does not repeat in any case.
