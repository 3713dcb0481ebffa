# The OOM killer did not wait for a victim in a sync

**Found by** a tester of the counting of shared memory, with a VM as the oracle.

**How it showed.** A process with 90 MiB of shared memory was in a sync when another took the guest past 128 MiB. Both were killed. Linux
killed only the first.

**Cause.** The killer counted on a victim's files in memory going only if the victim could run. Otherwise it chose the next victim at once.

**Fix.** As Linux does, it waits 2 s for a victim that the disk holds. Meanwhile it overlooks only as much as the files in memory held at
the kill, since here nothing stops other processes from filling more.

**Test.** `memory/test_shared_memory_beside_linux.py`.

**Cost.** A guest can exceed `memory` for those 2 s.
