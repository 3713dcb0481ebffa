# A start started nothing

**Found by** a tester of events.

**How it showed.** `summary.json` said "Started" twice if a `kill` ended inside a `crash`, although the programs started once.

**Cause.** The return of the power had only one wording.

**Fix.** It is "Powered on" if a crash still holds the guest after all the events of that instant. `verify` also accepts the earlier wording, since no record tells which release wrote a summary.

**Test.** `events/test_ends_of_events.py`: `test_a_kill_that_ends_inside_a_crash_starts_nothing`.

**Cost.** None. The action is still `start`.
