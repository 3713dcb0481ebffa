# Ctrl-C made a study's starting run count as failed

**Showed as:** junit.xml had a failure for a sound run, with an empty log.

**Found by:** a tester of the tools (model-run).

**Cause:** the run died before it had a handler or a summary, and the study gave it a row.

**Fix:** a run that has no summary when the study is interrupted has not begun.

**Test:** `test_a_run_that_is_interrupted_as_it_starts_has_not_failed`.

**Failed tries and cost:** none.
