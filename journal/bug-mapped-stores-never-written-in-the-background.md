# Stores to a mapping were never written in the background

**How it showed.** An `fsync` 40 s after 16 MiB had been stored took 1.7 s on a disk of 10 MB/s. Linux would have written them by then.

**Cause.** Only a sync, a write or a truncation looked for changed pages.

**Fix.** While any file is mapped for writing, the volume looks every 5 s, and the disk treats what it finds as any dirty
page. The first store cannot start that timer: the kernel does not know its instant, only that of the thread's last stop,
which depends on the grants.

**Test.** `test_disk_waits.py`: `test_stores_are_written_in_the_background`.

**Cost.** Such a guest wakes every 5 s, and a stretch that is stored to all the time faults once in each. Stores are not held
to the disk's speed as writes are.

**Tries at breaking it.** Random stores, syncs and evictions gave one result across restores, kills and a host's crash. The timing was not checked again.
