# A run failed as `does not fit` while an old file was being removed

**How it showed.** `test_a_checkpoint_gives_way_to_files` failed in 2 of 20 runs on a very busy machine. The second epoch's worker ran short with
11 MiB of files, and the run then held itself too large even without its checkpoint.

**Found by:** a review of the fix for [tight disks](../cluster/bug-tight-disks-cost-speed-and-checkpoints.md), by looping its tests. The test was right.

**Cause.** The agent added up the files in `scratch/` to tell whether new workers must wait for their removal, and how much room was about to be freed.
A large file loses its name at the start of `unlink`, and frees its blocks at the end. In between it counted as neither.

**Fix.** A folder is measured before it is removed, and counts until the removal has returned. The free room is also read again after the sums.

**Test.** `test_new_workers_wait_for_the_room_of_a_file_that_has_only_lost_its_name`, which holds the removal in that state.

**Cost and rest.** One more walk over the old files.

**Tries at breaking:** killing the worker of a guest with 3 GB of memory, which is slow to end, did no harm. But if any process held an old file open, the run failed.
Files with a single name are now emptied before they are removed, which frees their room whoever has them open: `test_an_old_file_that_is_still_open_gives_its_room_back`.
The two tests of slow removals now hang that first step.
Both still fail without the wait, and the second without the count of what is being freed. Hard links and symbolic links within an epoch's folder did no harm, but
[one in the folder's place did](../network/bug-emptying-scratch-followed-a-link.md). By reading: an epoch's folder is never used twice, and nothing is linked from it.
