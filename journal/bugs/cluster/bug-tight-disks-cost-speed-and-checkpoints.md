# Tight disks cost more speed and checkpoints than they needed

Neither part changed a result.

**One small disk cost every checkpoint.** A host with 64 MiB of disk, beside two with 4 GiB, got a guest of 60 MiB. Each checkpoint was dropped, so a fault
went back to time 0. A dropped checkpoint led to no new plan, and a new plan would have been the same: guests were dealt by their live files alone.

Guests are now also dealt by what a checkpoint of them needs, reserve included. After a checkpoint is dropped, the run recovers under a new plan if that
leaves room for one, and its fullest disk is at least a quarter emptier. The disks must also have room for the second copies: without that
check, one of two hosts was emptied in vain. It moves at most three times until a checkpoint fits.

**Close guests were parted though they fit.** Two groups of four guests, with 100 MiB of files each, ran short on one of four disks of 170 MiB. Each group
would fit on a disk, but one was parted. After any shortage a plan had to leave hosts half empty, or be nearly the emptiest, whatever that cost in speed.

A plan that fills a host up to 90% now stays in the choice if it is predicted to be over twice as fast as any of those.

**Tests.** `test_one_small_disk_among_large_ones_does_not_cost_every_checkpoint` and
`test_close_guests_that_fit_on_one_disk_stay_together_after_a_shortage` in `tests/e2e/test_room.py`, and
`RoomSchedules.MovesThatMakeNoRoomForACheckpointAreGivenUp`.

**Cost.** A move repeats the run from the last checkpoint that fitted, and the planner will accept a plan that is up to five times slower for the room.
Guests that go on growing in a tight plan cost another recovery. Groups that fit on no host are still parted.

**Tries at breaking:** six mixes of two to four disks, of 40 MiB to 4 GiB, with guests that grow. All had the right digest, with at most one move each. One move
gained nothing, since no plan had room for a checkpoint of the guests at their full size. By reading: a checkpoint that was dropped as the workers finished could
repeat the run for nothing, so that moves no guest now
(`RoomSchedules.NoGuestMovesForACheckpointOnceWorkersHaveFinished`). Looping the tests showed [a race with removals](../files/bug-removed-file-still-took-its-room.md).
