# Parting words excused a crash

**Found by** a tester of the fixes to verdicts.

**How it showed.** After an `exec`'s `SIGTERM`, a child printed the `done` line into a pipe and then aborted. The check passed, although a crash before the last `done` line leaves a reporter unheard. No release had the bug.

**Cause.** The note of such a child's last lines took the place of the note of its death, whatever that was.

**Fix.** It does so only if the child has not crashed, or has died of the signal that asked it to leave.

**Test.** `test_a_child_that_is_sent_away_must_print_the_done_line_itself`, "reports, and aborts".

**Cost.** None.
