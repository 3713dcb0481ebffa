# Old bytes in a VM's file that grew after a kill

A note said that old bytes had come back in a VM's file that grew after a `kill`. It gave no steps.

**The search.** A file of 100 synced bytes got more bytes in its last page in five ways, lost its power, and then grew in five ways. That ran in both kinds of guest, with and without torn writes.
Two of the 100 combinations showed bytes past the saved end, both in a VM without torn writes. In both, `sync_file_range` had written an append, the size was lost, and a direct write past the end then made the file longer.

**The cause.** The page on the disk holds the append, while the journal has the old size. ext4 zeroes the rest of the last page when a truncation, a cached write or an `fallocate` grows a file, but has no such step for a direct write.
So the VM shows what Linux does. The bytes are the file's own and were never confirmed, and no synced byte changes. Whether the note meant these steps is not known.

**What is left.** A process guest gives zeros there. To do otherwise it would have to keep bytes past a file's end through a power loss, which its undo log cannot hold.
`test_power_loss_beside_a_direct_write.py` has that as an expected failure.
