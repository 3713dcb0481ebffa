# A study kept the verdicts of a checker that had been corrected

**Showed as:** with `/usr/bin/python3 check.py`, or after a change to a file that the checker reads, old runs stayed `passed` beside equal runs that failed.

**Found by:** a tester of saved states (model-run).

**Cause:** only the first word that named a file was an input, and that was the interpreter.

**Fix:** the script after an interpreter is an input, and earlier runs are judged again. See [verdicts-and-their-inputs.md](../../decisions/verdict/verdicts-and-their-inputs.md).

**Test:** `test_a_study_takes_no_other_script_after_an_interpreter`, `test_a_study_judges_its_earlier_runs_again` and `test_a_checker_that_changes_in_mid_study_judges_every_run`.

**Failed tries and cost:** going on with a study takes the time of all its commands.
