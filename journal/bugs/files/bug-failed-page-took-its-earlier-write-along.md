# A failed write took an earlier one along, or was saved after all

**Showed as:** with `failed_sync: clean`, a page that `O_DIRECT` or `sync_file_range` had written went back to older bytes when a later write of it failed. The other way round, the bytes of a failed write survived a `kill` if the page was changed or punched before the next sync. A hole that was never committed also took a direct write with it.

**Found by:** the drawn comparison of power losses with a VM, in 15 of 216 sequences (model-run).

**Cause:** whether a page had failed, or had its place on the disk, was asked as a sync ended. The answer was about the page's latest version, and not the one that the sync carried.

**Fix:** `SyncLosses` settles each sync's version of a page before the page changes again, and an early write keeps its own record of places. A failed page that leaves the cache goes back to the last version that reached the disk.

**Test:** `files/test_drawn_power_losses.py`, `test_failing_syncs_answer_and_leave_what_those_of_ext4_do`.

**Failed tries and cost:** the first draws differed in 36 of 72 sequences, mostly because a VM's copy of a mounted file is warm and because errors killed its journal. The draws now warm both, and fail only overwrites. docs/accuracy.md lists what they leave out.
