# New workers raced the removal of the last ones' files

**How it showed.** After a recovery on a tight disk, a guest with 13 MiB of files was said to be filling a disk on which it had just had 114.

**Cause.** A plan takes the room of the last epoch's `scratch/` as free, but the agent removes that in the background, and started the new workers at once.
The false shortage cost a recovery, made later plans ask for half-empty hosts, and counted towards giving up the checkpoint or the run.

**Fix.** If `scratch/` holds over a tenth of what is free, the new workers wait for the removal. It counts as a wait for the disk, so one that hangs is a stall.

**Test.** `test_new_workers_wait_for_the_room_that_the_last_ones_files_still_take` in `tests/e2e/test_room.py` holds the removal up.

**Cost.** On such a disk, a recovery takes as much longer as the removal does.

**Tries at breaking it.** On real agents the removal was made to fail, and to hang: by itself, with Ctrl-C and `resume`, and
with a second host killed. Every run with a quorum had the undisturbed digest. Where the hung host was needed for one, the run
went on when the removal did, or failed as `no majority` after 24 timeouts.
