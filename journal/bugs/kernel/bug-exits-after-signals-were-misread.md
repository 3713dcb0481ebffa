# Exits after an event's signal were misread

**Showed as:** a silent client that ignored a `SIGQUIT` and finished failed its check. A server that ignored a `SIGTERM` could exit with 0 at any later time. A client that left at a `SIGHUP` counted as finished.

**Found by:** a tester of verdicts, and by reading (model-run).

**Cause:** an ignored signal counted as caught, and only three signals were thought to ask a process to leave.

**Fix:** init forgets a signal that is ignored. For a check, an exit with 0 is a cut after any signal that the process has not yet survived.

**Test:** `test_an_ignored_signal_neither_ends_nor_excuses_anything` and `test_a_client_that_leaves_at_any_signal_has_not_finished`.

**Failed tries and cost:** a silent client that catches a `SIGQUIT` and finishes still fails, since [nothing tells it from one that left](../../decisions/verdict/who-is-a-witness.md#what-cannot-be-told).
