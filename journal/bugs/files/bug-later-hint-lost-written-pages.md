# A later hint lost pages that had been written

**Showed as.** A page that `sync_file_range` had written was lost despite a later sync, if `POSIX_FADV_DONTNEED` on the whole file came between.

**Found by:** a tester of guests' state.

**Cause.** The larger write took the place of the finished one, and a commit saved a write only if all of it was done.

**Fix.** Each early write keeps which of its pages the disk has yet to take, and a sync saves the others. A write takes an earlier one's place only once it is done.

**Test.** `test_a_sync_saves_what_ext4_would_have_on_its_disk_by_then`.

**Failed tries and cost.** Having each commit wait for all started writes would have been simpler. It was not tried, since a small sync would then wait for a large hint.
