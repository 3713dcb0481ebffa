# A VM's real-time thread ran past the end of the run

**How it showed.** A busy `SCHED_FIFO` thread left clock readings of up to 0.95 s in its files, in a run of 500 ms that completed. So it did if its guest was paused at the end. Its `stop` never came.

**Found by:** a tester of guests, model-run.

**Cause.** Init ends the programs and sends each `stop`, and [cannot be real-time itself](../../decisions/vm/vm-board.md). So it waited for Linux to throttle the thread. Programs were held for init only while it had an order to obey.

**Fix.** They are now also held from the end of the run until init has killed them. If a `stop` is 100 µs overdue, the worker gives init an order to catch up, which holds them too.
A later `start` still waits for such a thread, as any new process does on one core under Linux.

**Test.** `test_a_busy_real_time_thread_goes_no_further_than_it_may`.

**Failed tries and cost.** None failed. A `stop` that init was slow to send, or that fell in a pause, may now come a little sooner.

**Tries at breaking:** by a tester of the fix, model-run. Real-time threads with a `stop` were paused, killed and started again, under both models. Two crashes of agents and a `resume` changed no digest or file.
