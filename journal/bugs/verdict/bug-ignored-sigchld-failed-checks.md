# Under a parent that ignored SIGCHLD, every command failed

**Showed as:** `true` was said to have passed its `timeout` of 600 s.

**Found by:** a tester of the tools (model-run).

**Cause:** simclock inherited that setting, so Linux kept no child's status.

**Fix:** every command sets SIGCHLD to its default as it starts.

**Test:** `test_a_parent_may_ignore_sigchld`.

**Failed tries and cost:** none.
