# A detached run that saves a state never ended

**Showed as:** `resume --detach` of an interrupted `run --save` was accepted. At `--until`, the coordinator handed over to itself without end.

**Found by:** a tester of the promises (model-run).

**Cause:** only `run` refused the two together.

**Fix:** `resume` refuses too, before it disturbs anything.

**Test:** `test_a_run_that_saves_a_state_is_not_detached_by_resume`.

**Failed tries and cost:** none.
