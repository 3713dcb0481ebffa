# A busy worker was taken for a cut link

**How it showed.** With no fault at all, one host's guests computed for longer than the host timeout while another's sent them 40 MB. The run lost the link with
`Connection timed out` and left a sound host out. Of two hosts, nothing was then saved. The digest was right.

**Found by:** a tester of the cluster under faults.

**Cause.** A worker empties its rings only at its horizon, and the relay read no socket while it waited for room in one. The sender's TCP window closed, and Linux
applies `TCP_USER_TIMEOUT` to a closed window even if its probes are answered.

**Fix.** The relay goes on reading and flushing all its links while it waits, and keeps what comes in order.

**Test.** `test_a_worker_that_computes_while_packets_pour_in_is_not_taken_for_a_cut`.

**Cost and rest.** Each message is copied once more; that was not measured. The backlog is in the receiver's memory instead of the sender's.

**Tries at breaking:** a host that took six timeouts to start its workers, beside one that wanted to flood it. That does no harm: a worker does not run until it has heard
its neighbours' clocks, so their relays are reading by then. `test_nothing_is_sent_to_a_host_that_is_slow_to_start_its_workers` keeps it so.
The first test waited for the computing to end, which took up to 70 s on a loaded machine, and checked no result. It now watches for three timeouts, and still fails without the fix.
`test_packets_that_wait_for_a_busy_worker_arrive_as_on_one_host` compares the digest.
With a host paused at the start, the first test passed without the fix, having checked nothing. It now reports that case as an expected failure, and not as a pass.

**A review of the test,** model-run. That expected failure is gone. It covered any lost host whose cause did not say `timed out`,
and not only a silent one. The test now has a timeout of an hour, and waits until the busy host has read the whole flood, whose
bytes are random so that no link compresses them. `ARelay.ReadsBeatsAndShowsAPulseWhileItsWorkersRingIsFull` stops the worker
instead. With the relay's reading taken out, both fail, as the old test did. With its beats or its pulse taken out, the unit test
fails, and the old test passed.

**A check of the replacement,** model-run, by a checker who wrote neither. **Together the two are at least as strict as the old test,
and steady.** At a load of 150 to 200, the first passed 20 times in 20, and the unit test 30 in 30, ten of them on one core.

| the code was changed so that | old test | new test | unit test |
| --- | --- | --- | --- |
| A relay that waits reads nothing | Fails | The flood is not read, in 6 tries of 6 | Fails |
| It reads only 16 MiB | Fails | The flood is not read, in 5 tries of 6 | Fails |
| It sends no beats | Passes | Passes | Fails |
| It shows no pulse | Not tried | Not tried | Fails |
| The stall watch takes no use of the CPU for work | Passes | Passes | Passes |

Five tries of each of the first two rows were a copy of the test that waits 10 s. The one that passed probably read the whole flood in
one go, before the ring was full. So the new test can miss the bug by chance, and needs the unit test, which forces the order.
Neither meets a real timeout, so neither would notice a new limit on how long a relay waits for its worker.
