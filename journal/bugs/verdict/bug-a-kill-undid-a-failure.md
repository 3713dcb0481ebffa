# A later kill undid a failure

**Showed as:** a service that had crashed of itself got no warning, and its check passed, if a `kill` with a `for` came later. A server that had defied its `stop` for 18 s no longer failed the run.

**Found by:** a tester of a lab's experiments (model-run).

**Cause:** a power loss and a start each cleared what init knew of a process, and checks went by the last life alone.

**Fix:** both failures outlive every event. A silent process that failed before a kill counts as failed.

**Test:** `test_a_kill_does_not_undo_a_failure` and `test_an_event_does_not_excuse_a_stop_that_was_defied_long_before`.

**Failed tries and cost:** counting every earlier failure would fail a client whose `restart` retries until its server is up.
