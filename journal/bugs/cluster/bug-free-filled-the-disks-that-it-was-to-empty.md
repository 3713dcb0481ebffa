# `free` filled the disks that it was to empty

**Found by** a tester of the operator's commands.

**How it showed.** With 59 of 120 MB taken, the first machine's `free` raised that to 80 MB, and the second's to 102 MB. The second was refused for lack of room, and the run failed. In runs that got through, the warning to run `free` never came a second time.

**The cause.** `free` ends the epoch, and workers that go on log again all since the last fresh segment before the checkpoint. That checkpoint could be old, and a chain of segments full of output was as long as one with a few packets. The summary takes each warning only once.

**The fix.** A checkpoint is taken first. A chain also ends after 1 MiB, unless it has so many flows that this would cost over 1%. The checkpoint alone brought the first step down only from 21 to 16 MB. A warning after a `free` says from which instant the hosts keep records, and so is a new one.

**The test.** `test_free_has_little_logged_twice_however_old_the_checkpoint_is` and `test_the_run_warns_again_once_the_records_have_filled_what_free_emptied`.

**The cost.** One more checkpoint for each `free`.
