# A moved study's unfinished run lost its checker

**Showed as:** it failed for good, while its siblings passed.

**Found by:** a tester of the tools (model-run).

**Cause:** the run's setup has the scenario's old folder.

**Fix:** if that is gone, the command runs where the study's scenario now is. With no such place, the check stays pending.

**Test:** `test_a_run_that_was_under_way_finds_its_checker_after_a_move`.

**Failed tries and cost:** none.
