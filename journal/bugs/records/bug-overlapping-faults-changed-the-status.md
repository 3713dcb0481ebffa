# A fault at the end changed a run's status

**Showed as:** a `crash` that missed a client during its wait for a restart excused its failure. A server that was paused from before its boot until the end failed the run.

**Found by:** a tester of verdicts (model-run).

**Cause:** the crash dropped the pending restart, and with it the failure. A start that a pause held back was taken for one that had not come due.

**Fix:** a failure stands until its process has started again, and a pause excuses a server's start.

**Test:** `test_a_failure_is_excused_only_by_a_restart_that_happens` and the next.

**Failed tries and cost:** none.
