# A later crash rewrote an earlier start

**Showed as:** `--from` refused a scenario that only added a later `crash`, if the saved one had a `start` and a `kill` by `last_printed`.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** each `start` got a twin that ends a crash, if the guest had a crash at any time. The twin made the past look different.

**Fix:** a `start` gets the twin only if a crash can have come before it.

**Test:** `test_a_later_crash_may_follow_a_start_of_the_past`.

**Cost:** the digests of such scenarios change, since the twin left a note.
