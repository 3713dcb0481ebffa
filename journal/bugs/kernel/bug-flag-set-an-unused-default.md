# A flag could set a default that no process took

**Showed as:** a study over a guest's `env.RATE` ran one experiment many times, since its process had a `RATE` of its own.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** only groups' members were known to override a value.

**Fix:** processes override in the same way. A study also loads the scenario with a key's values, and refuses the key if all give the same.

**Test:** `test_a_flag_for_a_default_that_no_process_takes_is_refused` and `test_a_key_whose_values_all_give_one_experiment_is_refused`.

**Failed tries and cost:** a study loads its scenario twice more for each key. The same comparison cannot judge `--set`, which may repeat the file's value.
