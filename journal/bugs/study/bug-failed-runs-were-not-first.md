# Failed runs did not come first in a study without checks

**Showed as:** the first row of runs.csv was a run that had completed.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** rows were sorted by their verdicts only. The page also left out its list of failures.

**Fix:** both go by the status too.

**Test:** `test_failed_runs_come_first_without_checks`.

**Failed tries and cost:** three tests had the old order, and were changed.
