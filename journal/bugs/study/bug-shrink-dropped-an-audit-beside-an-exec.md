# `shrink` dropped the audit if the fault was an `exec` too

**Showed as:** a scenario with no events, which failed only because nothing printed what its check counts.

**Found by:** a tester of verdicts (model-run).

**Cause:** `shrink` kept the `exec` events only if the run passed with all of them and nothing else.

**Fix:** it looks for the fewest commands with which the run passes, and keeps those.

**Test:** `test_shrink_tells_an_audit_from_a_fault_that_is_an_exec_too`.

**Failed tries and cost:** up to 63 more trials, and only for a run that fails with no events. Of more than six different commands, it tries each alone, all but each, and all.
