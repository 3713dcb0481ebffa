# Room that was freed late failed a run

**Found by:** a review of the design, by reading. A developer then met it on Btrfs, in one run of six.

**Showed as:** a run that fitted failed with `does not fit` after one recovery.

**Cause:** the next epoch began before the disk showed the room of what had been removed. It was short at its first record, and a second shortage counts as hopeless.

**Fix:** a nearly full host syncs its file system once it has removed its spare files. One that has no room even for records also does so before it promises the next epoch.

**Test:** `test_a_checkpoint_gives_way_to_records_on_a_disk_that_frees_room_late`.

**Cost:** on a nearly full disk, a recovery waits for all that other programs have written there.
