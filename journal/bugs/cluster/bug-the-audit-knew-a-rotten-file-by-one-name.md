# The storm's audit knew a rotten file by only one of its names

**Showed as:** seeds 823247 and 825501 of the storm failed, and later 902863 in the same way, each with a ledger that named a file of which only one sound copy was left.

**Cause:** the audit's own. It excuses the files that a fault has harmed, and it did so by name. But a pack of blocks and a final file have two names, one in `scratch/` and one in `checkpoints/` or `files/`.
The fault drew the name in `scratch/`, the bytes rotted under both, and the audit blamed the product for the second.

| Seed | The host had checked and synced the file by | It rotted at | The ledger was proposed at |
| --- | --- | --- | --- |
| 823247 | Its commit as part of the checkpoint at 0.1 s, which the next checkpoint built on | 2.707 s | 2.750 s |
| 825501 | Its `Done`, at 16.186 s | 16.396 s | 16.41 s |

So no host counted a copy that it should have checked. Had the fault drawn the other name of the same file, the same history would have passed.

**Fix:** a rotten file is excused under every name that it has at that instant. A name that it gets later is not, so a host that links a rotten file and counts it unread still fails the audit.
Removing a file excuses only the name that is removed, as before.

**Tests:** `Disks.RotInScratchIsFoundBeforeItsFileCountsAsACopy` aims rot at `scratch/`, and `TheStormsSeeds.ThatOnceFailedPass` has the first two seeds.
The first test fails on 3 of its 16 seeds with the old audit. With the new audit it fails on 12 if hosts are made to count a new piece without reading it.

**Failed try:** that test first dealt its rot at a random instant, and then passed even when hosts read nothing. A pack is in `scratch/` alone for so short a time that 20 seeds never hit one. It now waits for such a file.
