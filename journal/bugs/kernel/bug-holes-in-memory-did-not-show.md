# Holes in `/dev/shm` and `/run` did not show, and some stores to them took no room

**How it showed.** `SEEK_HOLE` found none. Under `cpu: measured`, a store to a mapping that was executable took no room.

**Found by:** testers of [the fix for holes on the disk](../files/bug-wrong-facts-about-files.md) and of room in memory (model-run).

**Cause.** Seeking asked only the disk's record of pages. And code whose stores are watched ran from translations, for which a measured guest would be charged, so its stores were not watched.

**Fix.** Seeking goes by the pages that have room. That would have hidden the unwatched stores' data from `cp`, so they are watched now. Past a measured process's first 16
fetches, the host runs such a page in place, and may store to it only once it has room. A file that came with bytes shows no holes, since those take no room.

**Tests.** `test_holes_in_memory.py` draws stores, calls, holes and truncations against a model, in a VM too. `test_code_that_is_generated_in_memory_takes_room[measured]`.

**Failed tries and cost.** None failed. A measured guest pays for one more fault on each such page of code.

**Still open.** [A load takes no room](bug-stores-took-no-room-and-outran-the-disk.md) in a mapping that has been executable.

**Tries at breaking,** by a tester of the fix (model-run): 22,500 drawn steps for each model, in `/dev/shm`, `/run` and memfds, left no data in a hole: stores by three mappings and by children, code, reads into a mapping,
`sendfile`, holes and truncations. Under `free` and `modelled` a host's crash changed nothing.
