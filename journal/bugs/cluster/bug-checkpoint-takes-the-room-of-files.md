# A checkpoint took the room that guests' files needed

**How it showed.** With no fault, a guest whose files grew to 190 MiB on a disk of 300 failed as "filling its host's disk". Without
checkpoints it completed.

**Cause.** There were two. A checkpoint had to leave only 24 MiB, while a guest's write ends its worker with up to an eighth of the
disk free. And nothing could give up a checkpoint that fitted when it was written.

**Fix.** A new checkpoint, or a copy of one, must leave half as much again as is kept from guests' files. If files still run short,
no plan helps, and they would fit without the checkpoint, the next ledger names time 0 instead. The run repeats from there, is compared
as after any recovery, and takes no checkpoint until it is twice as far. A run with `cpu: measured` cannot do that, and fails.

**Not chosen.** Reserving each guest's `disk.size` would leave no room for checkpoints in most runs. Dropping the checkpoint
while the worker waits would save the repeat, but needs a way for any process of a guest to wait for a commit.

**Tests.** `test_a_checkpoint_gives_way_to_files` in `tests/e2e/test_room.py`, and
`RoomSchedules.DisksThatCannotHoldTheCheckpointCostItOrARunThatCanBeResumed`.

**Cost.** The repeat, and longer recoveries until the next checkpoint.

**Tries at breaking it.** The checkpoint was given up beside `last_printed` kills and pauses, and beside a VM guest. Just before or after that, a host was killed,
wiped or paused, the coordinator or everything was killed and resumed (also `--as-new-run`), or the run was interrupted. Digests, files and events were those
of the undisturbed run. With `cpu: measured` the run failed, kept its checkpoint, and resumed on a larger disk. Two things broke:
[a warm-up's checkpoint is not given up](../study/bug-warm-up-keeps-the-room-of-files.md), and [new workers raced the removal of old files](../engine/bug-workers-raced-the-removal-of-old-files.md).
