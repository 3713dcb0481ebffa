# A sync chased other threads' writes, and stores to a mapping took no time to sync

**How it showed.** `fdatasync` beside an appender took 10 s for Linux's 0.62. `msync` of 20 MiB took 0.2 ms for 2.1 s.

**Cause.** A sync looked for the next dirty page afresh at each request. Stores never made a page dirty.

**Fix.** Work takes its dirty runs as it begins. Stores are always watched on the disk, and a sync compares the checksums of
the watched pages. The faults alone would not do: they announce stretches whose sizes differ after a restore, and that would
change the result.

**Test.** `test_disk_waits.py`: `test_a_sync_waits_only_for_what_was_dirty_as_it_began`,
`test_a_sync_writes_the_pages_that_stores_have_changed` and
`test_the_time_of_syncs_of_a_mapping_is_the_same_after_a_restore`.

**Cost.** A fault and two checksums for each 64 KiB of a shared mapping that is stored to between two syncs, with or without
a `kill`. A store that leaves a page as it was dirties nothing.

**Tries at breaking it.** Mapped stores with truncation, `mremap`, forks and failing syncs gave the same digest after a
restore. Stores were not written in the background, which is [mended](../network/bug-mapped-stores-never-written-in-the-background.md).
