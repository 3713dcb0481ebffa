# `/dev/shm` had no size

**How it showed.** A program that reserved room until `ENOSPC` never met it.

**Cause.** Only the disk counted its files' pages.

**Fix.** Each mount in memory holds half of the guest's memory, for `write` and `fallocate`, and `statfs` shows what is left.

**Test.** `test_disk_waits.py`: `test_a_mount_in_memory_holds_half_of_it`.

**Cost.** A guest with little `memory` can meet `ENOSPC` there, as on Linux.

**Tries at breaking it.** `MADV_REMOVE` gave no room back, which is mended. Stores to a mapped hole took none, which has
[its own entry](../kernel/bug-stores-took-no-room-and-outran-the-disk.md).
