# A fetch gave up though each block had a sound copy

**Found by:** a tester of the store of blocks.

**How it showed.** Two copies of a pack were damaged in different blocks of one MiB, and `files` found no sound copy.

**Cause.** It took up to 256 blocks from one copy or not at all.

**Fix.** If that fails, it takes each block from any copy, by the table of any copy. An unchanged file of the scenario has no sums for its blocks, and still needs one whole copy.

**Test.** `test_one_sound_copy_of_each_block_is_enough`.

**Cost.** None.
