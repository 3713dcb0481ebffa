# A host that got only small packets held the run again and again

**How it showed.** Frames of over 1,414 bytes to one host of three were dropped, as behind a wrong MTU. Its heartbeats arrived. With a timeout of 1 s the clock stood for
56, 26 and 12 timeouts, and reached 37 s in 100 s; with that host cut off wholly it reached 834 s. The host's sound disk was blamed. No result was wrong.

**Found by:** a tester of the cluster under faults.

**Cause.** A large order blocked the coordinator's stream to the host, while small messages the other way counted as life. Only the rule for late voters, 24 timeouts,
ended the wait. The host then joined again at once, since a join by a host that has the setup took only small messages.

**Fix.** The coordinator's kernel breaks a connection on which an order has not arrived for three timeouts. A join carries 10,000 bytes each way, which is more than
a jumbo frame, so the host stays out until large packets pass.

**Not taken.** Ballast in the first greeting. `collect` would then lose a host that can still send all that it has.

**Tests.** `test_a_host_that_large_orders_do_not_reach_is_left_out_though_it_is_heard` and `test_a_host_is_taken_back_only_once_large_packets_pass`.
They narrow only the coordinator's path to the host, by a route. At first a token bucket narrowed every path to it, so the first test had to accept any cause but one,
and both needed a queueing discipline that not every kernel has.

**Cost.** Three timeouts and not one, since TCP's back-off can double a short cut. A tunnel acknowledges orders itself, so behind one the first wait is still 24 timeouts.

**Tries at breaking:** with the same fault, the clock stood once, for eight timeouts (a cut between hosts was found first), and reached 125 s in 30 s.
With large frames from the host dropped, it stayed out: its answer to the first greeting was already too large. So no test reaches the ballast in that direction.

By a tester of the fix, model-run, beside a build without it, on a loaded machine with two or three hosts and timeouts of 0.3 s and 1 s: a host's link throttled to 1, 2 and 8 Mbit/s
with queues of up to 800 ms, under checkpoints, a rejoin and a sent file of 3 MB; a coordinator paused for five timeouts, again and again; and short cuts of the orders' path.
The new limit dropped no sound host. In both builds, a full queue now and then made one host give up fetching a file from another.
