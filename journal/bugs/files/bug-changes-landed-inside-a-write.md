# A truncation landed in the middle of a write

**Showed as:** one `write` of 8 MiB from a cold mapping, beside an `ftruncate` to nothing, left the record without its start. No order of the two calls gives that.

**Found by:** a tester of guests (model-run).

**Cause:** such a write goes piece by piece, and only other writes waited for its turn.

**Fix:** truncations, `O_TRUNC`, `fallocate`, `sendfile`, `splice`, `copy_file_range` and AIO wait too.

**Test:** `test_any_change_to_a_file_comes_after_a_write_that_waits_for_its_source`, beside a VM.

**Failed tries and cost:** none.
