# A checker changed in a hidden folder

**Showed as:** a checker's rule under `.venv/` changed in mid-study, and the study kept the passes of the old rule.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** the search for changes skipped hidden folders. Reading it showed two more holes: it stopped in silence after 20,000 entries, and it went by the time of writing, which installers set back.

**Fix:** it searches hidden folders and goes by the time of change. If there are over 200,000 entries, it takes something to have changed.

**Test:** `test_a_checker_that_changes_in_a_hidden_folder_and_keeps_its_time_judges_every_run`.

**Cost:** a study beside a very large tree runs each check's command twice.
