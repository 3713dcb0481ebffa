# `--until` could lie before the state of `--from`

**Showed as:** the run, and each `resume`, ended as `interrupted`.

**Found by:** a tester of the tools (model-run).

**Cause:** the two instants were not compared.

**Fix:** it is refused.

**Test:** `test_a_state_cannot_be_saved_before_the_one_that_it_comes_from`.

**Failed tries and cost:** none.
