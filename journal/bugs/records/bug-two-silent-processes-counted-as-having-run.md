# A killed audit and a paused client counted as having run

**Showed as:** a check passed although an `exec` was killed on a guest that its event named beside a `last_printed`. So it did if a pause held a client from before its `start` until after its `stop`.

**Found by:** a tester of a lab's experiments (model-run).

**Cause:** an audit was due only on the guest of its event's first pick. The paused client was started and signalled in one instant, which looked like any end at a `stop`.

**Fix:** `Decisions::hits` says where an audit is due, as it does for the guests. A process that starts at or after its `stop` is noted as cut.

**Test:** `test_an_audit_beside_a_pick_must_finish` and `test_a_client_that_a_pause_holds_until_its_stop_has_not_run`.

**Failed tries and cost:** none.
