# The summary listed flipped bits that the file did not have

**Found by** a tester of guests' files.

**How it showed.** A file of 32 bits that also matched through a link got 64 flips, which cancelled. And in a VM, flips in a log that had
been reserved and read were gone after a `kill`.

**Cause.** A file's bits were counted once for each name. And `SEEK_DATA` counts the cached pages of an unwritten extent as data, though
ext4 reads those blocks as zeros.

**Fix.** Both kinds of guest tell which file a name leads to, and the first name stands for it. The VM's kernel finds a file's data
itself: written extents, and pages that are dirty or on their way to the disk.

**Test.** `files/test_corruption.py`: `test_a_file_with_several_names_has_each_bit_flipped_once` and
`test_flips_in_a_reserved_file_strike_only_what_was_written_and_outlast_a_kill`.

**Cost.** Such events choose other bits than before.
