# A stopped process held up others that shared its file

**Showed as:** after a `SIGSTOP` during a thread's synchronous write, another process's write waited until the `SIGCONT`. With a cold source, it landed inside the first one's record.

**Found by:** a tester of guests (model-run).

**Cause:** a stop parked the thread in the middle of its call. That kept its turn at the file's position, and gave up its turn to write.

**Fix:** as on Linux, a call that holds a turn goes on to its end, and the parent hears of the stop only then.

**Test:** `test_a_stop_comes_after_a_write_that_others_wait_for`.

**Failed tries and cost:** none.
