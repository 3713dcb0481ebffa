# On Btrfs a run filled its own disk, and lost the host

**Found by:** a developer, who tried seven runs each on real ext4, XFS and Btrfs, and under a Btrfs quota.

**Showed as:** a run whose records fitted without its checkpoint waited for a host that had 225 KB free, and could not join again.

**Cause:** Btrfs shows a write only once it is on the disk, so the logs passed the reserve. A disk with no room left was taken to have been filled by something else.

**Fix:** a full disk is a shortage if the end of the epoch would free over 24 MiB, or the run has that much and a quarter of the disk. The host votes with the room that it has held for that.
The first try remembered whether the disk had refused a write that the account had allowed. It still lost the host in 5 runs of 30, since a vote or another writer could find the disk full first.

**Test:** `test_a_disk_that_shows_late_that_the_run_has_filled_it_is_short_of_room`.

**Cost:** if another program fills a disk that the run has much of, that takes more recoveries, and perhaps the checkpoint.
