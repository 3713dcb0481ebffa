# A checker on PATH was no input of its study

**Showed as:** a checker was installed again in mid-study, and the first runs kept the old program's `passed`.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** a command's words were looked for only beside the scenario.

**Fix:** a first word without a slash is looked up on `PATH`. Its contents are an input, and its folder is watched.

**Tests:** `test_a_checker_on_the_path_is_an_input` and `test_a_checker_on_the_path_that_changes_in_the_last_run_judges_again`.

**Cost:** a study no longer continues after that program has changed, as with one that is named by its path.
