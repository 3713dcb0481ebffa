# A VM's ext4 confirmed writes that it had not saved

**Showed as:** under `disk.errors`, in 2 of 24 drawn runs, a sector whose `fsync` or `O_DSYNC` write had returned 0 read as zeros after a `kill`.

**Found by:** the drawn comparison of power losses with a VM (model-run).

**Cause:** two faults of Linux 6.12 itself. When the first write of a new block fails, its extent stays unwritten but its buffer forgets that, so no later write converts it. And after a failed commit, `fsync` returns 0 for that transaction until some change notices that the journal is dead.

**Fix:** the patch marks such buffers unwritten again, and fails `fsync` and `syncfs` on a dead journal. A lab must be able to blame a lost write on its store.

**Test:** `files/test_drawn_power_losses.py`, `test_threads_lose_nothing_that_a_sync_confirmed`, seed 7. `DRAWN_SEEDS` draws more.

**Failed tries and cost:** none.
