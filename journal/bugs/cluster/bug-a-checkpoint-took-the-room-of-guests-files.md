# A checkpoint took room that guests' files needed

**Found by** a review of the design, and a tester of full disks. There were two ways, and each failed a run with `cpu: measured` that fitted.

**Shared packs were not counted.** A checkpoint leaves room in proportion to the guests' files, but it skipped every file with two names, and so each pack that an earlier checkpoint had.
Guests counted those, and found too little room. The checkpoint now counts them too.
The test is `test_a_later_checkpoint_leaves_room_for_the_files_that_an_earlier_one_shares`.

**On XFS a checkpoint took twice its size.** XFS sets room aside past the end of a file that is reopened to grow. A finished pack is now truncated to its own length, which gives that back.
The test is `StoreErrors.AFinishedPackKeepsNoRoomPastItsEnd`. It sets the room aside itself, so that it needs no XFS.

**Cost.** One more system call for each pack. On a tight disk, a later checkpoint is dropped a little sooner.

**A rest is still open.** At a load of over 100, the case failed once more with `does not fit`, and was right in the four tries after that. It was not traced, and has no test.
