# junit.xml passed a study whose verdicts no longer held

**Showed as:** the command exited with 1, while `junit.xml` and `status` said that all had passed.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** the tables were written before the inputs and the earlier runs were looked at, and nothing kept the outcome.

**Fix:** the doubt goes into `doubt.txt` first, and the tables and `status` read that.

**Tests:** `assert_in_doubt` in `test_second_judging.py`, and `test_a_study_with_a_damaged_run_is_in_doubt`.

**Cost:** one more name in a study's folder.
