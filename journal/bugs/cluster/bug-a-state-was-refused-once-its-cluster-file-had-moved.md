# A state was refused once its cluster file had moved

**How it showed.** After the project's folder had been moved, `run --from STATE --cluster FILE` ended with status 2, since it could not read the file at its old path.

**Found by:** a tester of upgrades and saved states.

**Cause.** The state's hosts were looked for only by the path in its summary.

**Fix.** If that file is gone, the new run's file is used. A study's warm-up is found by the file beside it, as the study's runs are.

**Test.** `test_a_state_is_found_by_the_run_s_cluster_file_once_its_own_has_moved` in `test_saved_states.py`.

**Cost.** None.
