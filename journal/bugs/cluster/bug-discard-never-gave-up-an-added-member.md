# `discard` never gave up an added member

**Found by:** a tester of the operator's commands.

**Showed as:** `discard` exited with 1 for ever if a host that had joined later was gone for good.

**Cause:** no cluster file ever listed that host, so leaving it out of one showed nothing.

**Fix:** once an earlier try has named the host, a file other than the run's own gives it up. A first try accepted any file, which let a script that always names the run's file pass over a host that was only away.

**Test:** `test_an_added_member_that_is_gone_for_good_can_be_given_up`.

**Cost:** none.
