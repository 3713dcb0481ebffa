# A power loss took an `fallocate` that ext4 had committed

**Showed as:** a process guest grew a log from 8 to 64 KiB by `fallocate`, through a descriptor with `O_DSYNC`. After a `kill` it had 8 KiB, and a VM's had 64.

**Found by:** a tester of guests (model-run).

**Cause:** the call ignored the descriptor's flags. ext4 commits its journal before it returns, unless the call makes a hole or zeroes only whole blocks.

**Fix:** in the same cases the call waits for a commit, as a folder's sync does.

**Test:** `files/test_synced_room_beside_linux.py`, with a VM as the referee.

**Failed tries and cost:** none failed. Such a call now takes a flush's time, and can give `EIO`.
