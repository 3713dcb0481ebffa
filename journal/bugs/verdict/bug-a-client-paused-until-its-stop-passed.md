# A client that was paused until its `stop` passed

**Showed as:** with `stop: 5s` and a pause from 1 s to 5 s, a check of the silent client passed. A pause of 1 ms more failed it.

**Found by:** a tester of the lab's tools (model-run).

**Cause:** the pause ends first, so the client was noted as stopped in good order.

**Fix:** a stop at the instant of a resume counts as a cut.

**Test:** `test_a_client_that_is_paused_until_its_stop_has_not_lasted`.

**Failed tries and cost:** comparing the notes of the resume and the exit changed nothing, so the guest decides when it sends the signal.
