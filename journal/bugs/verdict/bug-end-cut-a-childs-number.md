# The run's end cut a child's number

**Showed as:** a script's background job had printed `lost=1` of `lost=12`, and the metric was 1.

**Found by:** a tester of verdicts (model-run).

**Cause:** a guest's last line counted as whole once the scenario's own processes had exited.

**Fix:** it does not if its writer still runs.

**Test:** `test_a_number_that_the_end_cuts_from_a_child_is_left_out`.

**Failed tries and cost:** asking whether any process still ran would lose a finished script's last number for a helper that sleeps.
