# A write that failed had moved its position, or emptied its pipe

**Showed as.** A `write` with `O_DSYNC` gave `EIO`, and its retry landed one record further on, over synced data. A failed `copy_file_range` skipped a piece, and a failed `splice` lost the pipe's bytes.

**Found by:** a tester of programs.

**Cause.** Bytes move at once, and the call then waits for the disk. A failure undid nothing.

**Fix.** `waits_after_write` takes the way back from each caller, and runs it if the disk fails. Positions and offsets return, and a pipe gets its bytes again. A copy gives what it had done before that piece.

**Test.** `test_a_write_that_the_disk_fails_can_be_tried_again`, in both kinds of guest.

**Failed tries and cost.** Linux locks a file's position for the whole write. Here another thread may go on from it meanwhile, and the position then stays.
