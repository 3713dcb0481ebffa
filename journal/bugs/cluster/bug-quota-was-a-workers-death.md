# A quota was taken for a worker's death

**Found by:** a tester of room.

**Showed as:** under a Btrfs quota, a run that fitted without its checkpoint failed with "workers keep dying" and no `cause`.

**Cause:** only shortages that `statvfs` predicted counted. A real `EDQUOT` or `ENOSPC` in the store of blocks ended the worker as any fault of its host does.

**Fix:** it is a shortage of disk. That alone would have failed runs in which just one host has a small quota: three deaths used to leave that host out, whereas a plan goes by the room that the disk shows. So the coordinator takes what the run had on the disk at the refusal for its size.

**Test:** the three tests in `test_room.py` that name a quota.

**Cost:** a quota is learnt only by meeting it, which takes one recovery, and each new coordinator learns it again.
