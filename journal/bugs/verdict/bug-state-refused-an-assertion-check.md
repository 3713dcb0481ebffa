# A saved state refused a new check of assertions

**Showed as:** the run was said to differ in more than its checks.

**Found by:** a tester of saved states (model-run).

**Cause:** the check sets a variable in its guests, which counted as a setting of the scenario.

**Fix:** the variable is left out of that comparison. The state cannot serve, since its programs began without it, so the run says that and begins at time 0.

**Test:** `test_a_run_from_a_state_may_add_a_check_of_assertions`.

**Failed tries and cost:** setting the variable in every guest was not built, since it would change every digest.
