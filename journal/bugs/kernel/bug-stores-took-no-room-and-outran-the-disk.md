# Stores through a mapping took no room in memory, and outran the disk

**How it showed.** Stores to a mapped hole in `/dev/shm` or `/run` left `statfs` unchanged, and no full mount raised `SIGBUS`.
On the disk, a guest with 64 MiB of memory dirtied 64 MiB at once, where Linux holds it to the disk's speed.

**Cause.** Stores were let through by whole stretches, whose sizes differ after a restore. On the disk, the changed pages
were found afterwards by their checksums, which missed a store of the same bytes. In memory nobody looked.

**Fix.** A page is open to stores only while it is ready: dirty on the disk, or given room in memory. A store to any other stops
the thread. The kernel takes the room or raises `SIGBUS`, marks the page dirty, and holds the thread back as it does a writer.
When a page is cleaned or discarded, what was open is closed again. So only the kernel's own state decides which faults a guest
sees. A call's copy takes its room at once, or fails with `EFAULT`. The checksums and their timer are gone.

**Tests.** `conformance.files.stores_take_room`, whose part in memory also passed on a VM's Linux, and `test_disk_waits.py`:
`test_stores_cannot_outrun_the_disk`.

**Failed tries.** At first everything was closed after 4,096 openings, as for loads. A million stores to 10,000 pages that lie apart
then took 16 s of wall time for 0.2, and `cpu: measured` charged 14 s for Linux's 0.07. Now the host is asked whether it has
room for more mappings, and a measured guest is not charged the time of these faults.

**Cost.** One run each on a busy machine, with a file of 256 MiB:

| Stores | Wall time before | After | `cpu: measured` charges | Linux takes |
| --- | --- | --- | --- | --- |
| One to each page, on the disk | 0.3 s | 0.9 s | 0.57 s | 0.59 s |
| One to each page, in `/dev/shm` | 0.3 s | 0.9 s | 0.55 s | 0.23 s |
| 3 million at random, on the disk | 0.8 s | 4.2 s | 1.06 s | 1.03 s |
| 1 million to 10,000 pages that lie apart | 0.2 s | 0.6 s | 0.15 s | 0.09 s |

A program that keeps storing to more separate runs of pages than about a third of `vm.max_map_count` faults at most stores.

**Loads.** In memory, a load from a hole, a private store and `MAP_POPULATE` now take room too: `conformance.files.loads_take_room`, which also
passed on a VM's Linux. The first try took a call's room in the middle of its copy, so `--strace` and core files would have taken some too.
The second took it after the call, which [then read holes that had no room](../files/bug-calls-read-holes-that-had-no-room.md).

**Executable mappings in memory** took no room at all. Their stores are now watched as those of any other mapping, and their code runs from translations, as it did before unless
the guest is measured. `test_code_that_is_generated_in_memory_takes_room` changes such code in four ways between holes, and another test does so across a restore.

A measured guest's were [mended later](bug-holes-in-memory-did-not-show.md).

**Open.** Loads take no room once the mapping has been executable, which is an expected failure. Watching them too was built, and passed that case of `test_these_uses_of_a_hole_in_memory_take_room`. But with generated code under `modelled`
the host process died of `SIGSEGV`, so it was dropped. The likely cause is that the translator reads a page of code directly, and the watch had closed it.

**Tries at breaking.** 114 runs each made 2,500 random steps against a model of the file: stores, calls that use mapped buffers, syncs of
all kinds, holes, truncations, `mremap`, `mprotect` and forks, with as little as 28 MiB of memory. No byte was wrong, a `kill` left just what
was synced, and the half that also lost a host kept their digests. SQLite with `mmap_size` in both journal modes, and Java's mapped buffers, lost
no confirmed write in four kills, nor etcd in two, and kept their digests through a restore. Stacks, signal frames, clock readings, spin locks
and robust mutexes in cold or clean pages worked. What differed from a VM was [the file's times](../files/bug-stores-left-the-files-times-alone.md).

**Tries at breaking the fix for executable mappings:** by a tester of it, model-run. A program generated code in `/dev/shm`, a memfd, a disk file and shared anonymous memory, by stores, aliases,
threads, forks and calls, between moves, holes and changes of protection. It ran as on Linux under all three CPU models. Under `free` and `modelled`, a lost host and `rewrite_calls` changed no digest.
