# A finished study passed with another value of a variable

**Showed as:** `resume` exited with 0 after a Compose variable, or the program that a name stood for, had changed. It did so too if no host answered, or the cluster file was gone.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** only a new run compared what names stand for, and a failure to ask the hosts counted as no change.

**Fix:** before status 0, the scenario is loaded at its points until all that it ever read has been compared. Any error on the way is doubt.

**Tests:** `test_a_finished_study_does_not_pass_with_another_value_of_a_variable`, `test_added_runs_do_not_pass_with_a_changed_file_that_only_earlier_ones_read` and `test_a_study_is_in_doubt_while_no_host_tells_of_its_files`.

**Cost:** mostly one more loading. A finished study on a cluster needs one host to pass again.
