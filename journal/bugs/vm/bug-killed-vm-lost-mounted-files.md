# A VM that ended killed lost its mounted files from the results, and a loss only got a warning

**Showed as:** a synced folder that was mounted under `/home/guest` was missing from `files/`, and a mounted file was empty. Files that could not be read back left the run `completed`.

**Found by:** a tester of guests' state, and a tester of the host's settings (model-run).

**Cause:** the boot that reads a dead VM's disk did not make the scenario's mounts.

**Fix:** it makes those that lie in the working folder, by the code that every boot uses. A file that cannot be read back fails the run, and all the others are still kept.

**Test:** `test_the_results_have_what_is_mounted_in_the_working_folder`, and `test_files_that_cannot_be_read_back_fail_the_run_and_cost_no_other_guest_its_own`.

**Failed tries and cost:** none.
