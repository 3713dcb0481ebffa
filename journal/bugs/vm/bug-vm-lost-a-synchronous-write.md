# A VM lost an `O_DSYNC` write that lay below an unsynced one

**Showed as:** a record was written past a file's synced end, within its last block, after an unsynced write further on. The call returned, and a kill took the record.

**Found by:** a tester of guests' state (model-run).

**Cause:** by reading, Linux 6.12's own. `ext4_da_do_write_end` moves the size on disk only for a write that ends past the size in memory, and counts on write-back for the rest. A sync of one
range never writes the later page.

**Fix:** the VM's kernel moves it for any write that ends past the size on disk, in a block that is allocated. An acknowledged write is promised to survive, so the VM departs from Linux here.

**Test:** `test_a_synchronous_write_below_an_unsynced_one_survives`.

**Failed tries and cost:** none.
