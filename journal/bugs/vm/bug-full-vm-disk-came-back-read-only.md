# A VM that was killed with a full disk came back read-only

**Cause:** an overlay makes its work folder anew at each mount. With no room it mounts read-only, and says so only in
the kernel's log. It needs some inodes too.

**Fix:** while it mounts, it may use the blocks that ext4 holds back from everyone, and the inodes of eight empty files
kept for that.

**Not chosen:** blocks reserved for root, since a guest may be root.

**Test:** `test_a_full_disk_can_be_emptied_after_each_restart`, for blocks and for inodes. **Cost:** nine inodes and a
block.

**Tries at breaking it:** a user other than root filled `/tmp` and `/var/tmp`, with and without a sync, over four kills.
It could empty the disk and write each time.
