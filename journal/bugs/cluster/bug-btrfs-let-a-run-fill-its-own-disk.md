# On Btrfs a run filled its own disk, and lost the host

**Found by:** a developer, who tried seven runs each on real ext4, XFS and Btrfs, and under a Btrfs quota.

**Showed as:** a run whose records fitted without its checkpoint waited for a host that had 225 KB free, and could not join again.

**Cause:** Btrfs shows a write only once it is on the disk, so the logs passed the reserve. A disk with no room left was taken to have been filled by something else.

**Fix:** if the disk refuses what the account has allowed, and the run holds over 24 MiB there, that is a shortage. The host votes with the room that it has held for that.
That alone still lost hosts, since a log could find the disk full of a checkpoint whose writer had yet to fail. So it is a shortage too if the end of the epoch would free that much.

**Test:** `test_a_disk_that_shows_late_that_the_run_has_filled_it_is_short_of_room`.

**Cost:** another program that fills the disk in the middle of such a write costs one more recovery, and perhaps the checkpoint.
