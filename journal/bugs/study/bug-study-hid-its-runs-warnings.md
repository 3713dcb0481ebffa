# A study hid its runs' warnings

**Showed as:** a study printed a clean table, although a server had failed in every run. Only each run's log said so.

**Found by:** a tester of studies (model-run).

**Cause:** the study read only the count of missed events from its runs' summaries.

**Fix:** it prints their ten commonest warnings, each with a run that has it.

**Test:** `test_a_study_passes_on_its_runs_warnings`.

**Failed tries and cost:** none.
