# A detached run's folder said so for too long

**Showed as:** `resume --detach` with no host up printed the id and exited with 0. After `collect` of a completed run, `attach` and `resume` exited with 1.

**Found by:** a tester of hosts (model-run).

**Cause:** the commands went by the summary's old `detached`.

**Fix:** a `resume` that fails clears it, and a run that has ended is never detached.

**Test:** `test_resume_with_detach_fails_if_no_host_answers` and `test_a_detached_run_that_was_collected_has_ended_for_every_command`.

**Failed tries and cost:** none.
