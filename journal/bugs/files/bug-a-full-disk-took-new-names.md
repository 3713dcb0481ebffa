# A full disk took new names, and fallocate forgot a size

Folders took no room, so `mkdir` worked on a full disk. A failed `fallocate` took nothing, where ext4 keeps what it got. Stores that restart on a full disk meet both.

A folder now has pages by ext4's size of entries: exactly for its first page, and at 3,000 bytes a leaf after that. Real leaves split by a hash with a random seed, so no exact figure exists.
The pages count while the node has a name, so a power loss gives them back with the name. A folder that grew before the loss keeps its growth.

A synced `fallocate` behind an unsynced append was lost, since it did not make the file longer in memory. ext4 compares with the size on the disk, and does so for holes and zeros too.
I first mended `fallocate` alone, and the test of failing syncs showed that `MADV_REMOVE` takes the same path on Linux.

The first comparisons with a VM failed on a disk of 128 MiB, which took 9 long names in a folder's block where 37 were expected. That fits blocks of 1 KiB, and at 1 GiB the two kinds agree.
