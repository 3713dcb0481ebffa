# A checkpoint beside growing files failed a run that fitted

**Found by:** a tester of room, at a load of over 100.

**Showed as:** a run with `cpu: measured` failed with `does not fit` now and then.

**Cause:** there were three ways. A checkpoint that fell in the middle of a guest's growth just fitted, and the files then had to leave an eighth of the disk beside it. A checkpoint under way could take the room in every epoch. And the epoch that had run short could still commit it, which also made its tidying miss the older one and report a loss.

**Fix:** what checkpoints hold counts towards the room that files leave. An epoch that has run short commits no checkpoint, and after two such shortages the run takes none for a while.

**Test:** `test_files_may_have_the_room_that_a_lasting_checkpoint_has_left`, and `RoomSchedules.ACheckpointThatIsNotCommittedGivesWayToFiles`.

**Cost:** beside a checkpoint, files may fill a disk to its last 8 MiB. A run that cannot repeat saves nothing while it takes no checkpoint, and still fails if its files and its committed checkpoint exceed the disk.
