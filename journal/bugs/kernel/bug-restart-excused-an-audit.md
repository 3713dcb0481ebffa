# A restart killed an `exec` and excused its death

**Showed as:** an audit that would have exited with 1 was killed by its guest's `restart: always`, and the run completed.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the restart marked its victims as a `crash` does.

**Fix:** they have a mark of their own, which excuses nothing and is named in the reason.

**Test:** `test_a_restart_does_not_excuse_the_audit_that_it_kills`.

**Failed tries and cost:** sparing the `exec` was not built, since Docker kills it too.
