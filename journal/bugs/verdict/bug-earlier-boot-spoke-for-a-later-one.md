# An earlier boot spoke for one that was killed

**Showed as:** a client wrote and exited, lost power, and was killed again before it had counted its losses. The check passed.

**Found by:** a tester of verdicts (model-run).

**Cause:** ends and reports were kept as sets, with no order.

**Fix:** a process is judged by its last life.

**Test:** `test_an_earlier_boot_does_not_speak_for_a_later_one`.

**Failed tries and cost:** none.
