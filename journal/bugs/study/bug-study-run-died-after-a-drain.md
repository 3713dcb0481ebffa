# After a drain, a study's run died of one crash

**Showed as:** on six hosts, one was drained and later another crashed. Two of four runs failed with no majority, and so did `resume`.

**Found by:** a tester of the cluster (model-run).

**Cause:** a run gets three hosts once, and nothing replaces one that leaves.

**Fix:** such a run is set aside, and begins again on other hosts.

**Test:** `test_a_run_that_a_drain_has_left_short_outlives_a_crash`.

**Failed tries and cost:** it repeats the run's work. Adding a spare after each drain was not built, since a crash can come before the spare has joined.
