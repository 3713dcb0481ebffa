# Ctrl-C waited for a whole replay

**Showed as.** The command went on for 47 s.

**Found by:** a tester of recoveries.

**Cause.** Both deadlines applied only to a checkpoint that had begun, and none begins in a replay.

**Fix.** It waits 5 s for one to begin, and 15 s for a repair that holds one up.

**Test.** `Requests.AnInterruptDoesNotWaitForAReplay`.

**Failed tries and cost.** The first try called a slow checkpoint that had just been committed not taken.
