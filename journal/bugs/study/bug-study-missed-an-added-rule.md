# A study missed a file that its checker gained, and stopped for its log

**Showed as:** a rule that was added in mid-study, or edited outside the scenario's folder, left earlier runs with the old verdict. A checker's `--log FILE` was taken for its script, and stopped the study.

**Found by:** a tester of verdicts (model-run).

**Cause:** only the files that were beside the scenario at the start were looked at again. Any first word that named a file was the script.

**Fix:** the folders of the command and of the files that it names are listed again too. No word after an option is the script.

**Test:** `test_a_study_notices_a_rule_that_is_added_beside_its_checker` and `test_a_checkers_log_is_no_input`.

**Failed tries and cost:** a checker that writes in those folders now judges each run twice.
