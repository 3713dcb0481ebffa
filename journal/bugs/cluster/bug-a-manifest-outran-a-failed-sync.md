# A manifest called tapes synced after their sync had failed

**Showed as:** a run failed on its results disk, and `resume` completed it. After a power loss, a tape in the folder was damaged. The hosts' copies were sound.

**Found by:** seed 17 of `ResultsDisk.ASyncThatFailsOnceTheHostsHaveEndedTheRunIsNotForgotten`, once another change had shifted its schedule.

**Cause:** a bookmark's sync of the tape failed, and Linux tells that only once. The coordinator still showed the last commit as it ended. That sync succeeded, so the manifest named the bytes, and `resume` rewrites only those past the manifest.

**Fix:** after a bookmark's sync has failed, the writer puts no further manifest in place.

**Test:** `ResultsDisk.NoManifestNamesWhatABookmarkHasFailedToSync`. The seed that found it was lost with the next change of schedules, so this one aims at that sync.

**Failed tries and cost:** stopping after any failure of the disk would have shown less of a run whose disk is merely full.
