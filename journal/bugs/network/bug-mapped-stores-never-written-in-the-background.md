# Stores to a mapping were never written in the background

**How it showed.** An `fsync` 40 s after 16 MiB had been stored took 1.7 s on a disk of 10 MB/s. Linux would have written them by then.

**Cause.** Only a sync, a write or a truncation looked for changed pages.

**Fix.** A store now [makes its page dirty at once](../kernel/bug-stores-took-no-room-and-outran-the-disk.md). A first fix looked for
changed pages every 5 s, and could not hold stores to the disk's speed.

**Test.** `test_disk_waits.py`: `test_stores_are_written_in_the_background`.

**Tries at breaking it** (the first fix). Random stores, syncs and evictions gave one result across restores, kills and a host's crash. The timing was not checked again.
