# `shrink` removed the audit, and said that no fault mattered

**Showed as:** a check wanted a line from each replica's `exec` audit, and `shrink` gave `events: []`.

**Found by:** a tester of verdicts (model-run).

**Cause:** with no audit the count is 0, which breaks the same bound.

**Fix:** if the run fails with no events and passes with only its `exec` events, those are kept as they are.

**Test:** `test_shrink_keeps_the_audit_that_a_check_needs`.

**Failed tries and cost:** up to two more trials. Keeping just the audits that had reported would miss one that found no sound replica.
