# Torn sectors landed in blocks whose freeing was lost

**Showed as:** under `crash: torn`, a file that was emptied and written anew with no sync came back at its old length, with old and new sectors mixed. ext4 cannot leave that, so a store was blamed for nothing.

**Found by:** a tester of guests (model-run).

**Cause:** both kinds of guest put kept sectors into the file by their offset. But ext4 reuses no block until its freeing is committed.

**Fix:** sectors of a range that an uncommitted truncation or hole has freed are lost with it. In a VM the same record serves for collapsed ranges.

**Test:** `vms/test_vm_power_loss.py`, `test_sectors_do_not_land_in_blocks_whose_freeing_was_lost`.

**Failed tries and cost:** none.
