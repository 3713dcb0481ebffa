# A study passed without the assertions that it needed

**Showed as:** a run that reported no assertion passed in a study, and failed alone. And adding runs gave status 0 while an earlier one was unfinished, although no run had reached an `Always`.

**Found by:** a tester of faults, checks and studies, and a tester of the tools (model-run).

**Cause:** "none at all" was among the faults that another run may make up for. Those were not judged while any run was missing, and the status looked only at the new runs.

**Fix:** "none at all" fails the run. A command that leaves an assertion waiting for a missing run says so, and exits with 1.

**Test:** `test_a_studys_run_that_reports_nothing_fails` and `test_a_study_does_not_pass_while_an_assertion_waits_for_a_missing_run`.

**Failed tries and cost:** we first gave status 1 whenever any run of the study was missing. That broke adding runs on other hosts to an interrupted study, which two tests do.
