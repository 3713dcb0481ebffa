# A disk that another program had filled was taken for the run's doing, and the other way round

**Found by** a tester of room, before any release had it, by filling disks under runs of this build and of 0.17.0, and by looping the tests of late disks.

**How it showed.** Another program filled two of three disks for a while. A detached run failed with `does not fit`, where 0.17.0 had waited and gone on. On two hosts, a run gave up its checkpoint.
And in 2 of 12 rounds, a run lost its only host on a disk that frees room late, though nothing else was on it.

**Cause.** A full disk counted as the run's own doing if the run had over a quarter of it, which was meant for Btrfs. And a log that had just been cut back left such a disk seeming full, with little of the run on it.

**Fix.** The host notes how much room it first offered the run. If the run has clearly less than that on a full disk, something else has filled it. The host syncs the disk before it judges.

**Tests:** `test_a_detached_run_waits_while_another_program_fills_disks_that_it_has_much_of`, `test_a_disk_that_another_program_fills_is_not_worth_the_checkpoint`,
and `test_a_disk_that_still_seems_full_of_a_log_that_was_cut_back_keeps_its_host`, which met its race in one of three tries without the fix.

**Cost:** a host with a full disk syncs it once more. An agent that restarts forgets what it first offered.
