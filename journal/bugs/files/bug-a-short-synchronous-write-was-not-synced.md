# A synchronous write that ended short was never synced

**Showed as:** an `O_DSYNC` write from a cold mapping met a full disk and returned 4 MiB. None of them survived a `kill`.

**Found by:** a tester of guests (model-run).

**Cause:** the write goes piece by piece. If an attempt failed at once, the call returned the earlier pieces' count and skipped their sync.

**Fix:** such an attempt counts as one that wrote nothing, so the call ends in the usual way.

**Test:** `test_a_synchronous_write_that_ends_short_has_saved_what_it_confirms`.

**Failed tries and cost:** none.
