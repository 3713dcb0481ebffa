# The first `done` line ended a report

**Showed as:** a check passed on a history that a kill had cut, if the client printed `done` and wrote its file out as it exited. Without `done`, the same run was inconclusive. A client that printed the line after each round was trusted for all later rounds, even if a child crashed in one.

**Found by:** a tester of verdicts (model-run).

**Cause:** only what came before the first `done` line counted.

**Fix:** the last line counts, and all changes count if the reporter exits by itself.

**Test:** `test_a_report_ends_with_the_exit_or_else_the_last_done_line`, the history "is written out at the exit", and the child that "crashes between two rounds".

**Cost:** a client that logs to a file after its `done` line, exits and then loses power must sync that file.
