# A checkpoint outlived its run

**Showed as:** once, under heavy load, a host kept a checkpoint's parity after the run had completed.

**Found by:** `test_the_last_pieces_of_a_run_that_does_not_repeat_are_mended`.

**Cause:** not shown. By reading, the last `Prune` can be lost with the connection, or run before a late copy has ended.

**Fix:** a host that leaves an ended run stops its work, and then removes its checkpoints itself.

**Test:** that test, which does not force the order.

**Failed tries and cost:** none.
