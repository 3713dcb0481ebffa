# `hosts` and SIGTERM never ended while a detached run waited for a file

**Showed as:** no word and no end after 60 host timeouts.

**Found by:** a tester of the cluster (model-run).

**Cause:** each deputy answered "under way" while it waited, and so renewed the deadline.

**Fix:** a coordinator answers only once it has won an election. The command then fails with what the run waits for.

**Test:** `Waiting.KeepsNoRequestWaitingWithoutEnd`.

**Failed tries and cost:** none.
