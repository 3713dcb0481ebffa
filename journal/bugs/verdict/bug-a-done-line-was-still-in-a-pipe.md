# A `done` line was still in a pipe

**Found by** a tester of the fixes for 0.17.0.

**How it showed.** `./client | tee log` was inconclusive if an `exec` sent the client `SIGTERM`, although it printed its `done` line and then left.

**Cause.** The child died before `tee` had passed the line on, and the records showed only `tee` as its writer.

**Fix.** What such a child writes to a pipe on its standard output is noted at its death. It is not lost if a whole line of that matches `done`. The line must still reach the output. A child that survives the signal and exits in silence stays in doubt, and [must](../../decisions/verdict/what-no-judge-can-tell.md).

**Test.** `test_a_child_that_is_sent_away_must_print_the_done_line_itself`.

**Cost.** The VM kernel's recipe changed. Only the last 2 KiB are kept, and bytes that are spliced into the pipe are not seen.
