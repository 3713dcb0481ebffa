# Checkpoints that cost what changed

## The problem
Each checkpoint compressed, synced and copied all state. A guest with a 1.2 GB heap that never changed wrote 1.26 GB for
each copy every time, and the disks peaked at four times the heap. So checkpoints came every 16 to 25 s, and a crash cost
that much again. All figures below are from a shared machine with a load of 80 to 170 on 32 cores, so they are CPU time or
bytes, from single runs.

## What Corvid changes
We hashed every image of corvid-wan at four grains, and counted what no earlier checkpoint had. Checkpoints were about
0.65 virtual seconds apart, in the loaded phase.

| state | compressed | new at 4 KiB | 1 KiB | 256 B | 64 B |
| --- | --- | --- | --- | --- | --- |
| 5,514 MiB | 536 MiB | 1,874 MiB | 995 MiB | 696 MiB | 408 MiB |

We had feared that 200,000 connections would dirty nearly every page. It is a third. A finer grain would halve what is
compressed, but take four times the lookups and index, so chunks are pages.

## Finding changes: hashing, or protection
`benchmarks/machine/changed_pages.cpp` has both, outside the product. CPU seconds for each GiB and checkpoint, with the
program's own faults:

| pages changed | 0 | 1% | 10% | 35% | all |
| --- | --- | --- | --- | --- | --- |
| Hash every page | 0.10 | 0.10 | 0.10 | 0.10 | 0.11 |
| userfaultfd's write protection, `PAGEMAP_SCAN`, and hash those | 0.001 | 0.010 | 0.078 | 0.23 | 0.38 |

They break even near 13%, so protection would make Corvid dearer. It wins by far on a large cold heap, and its faults do
not stop the clock. But it needs Linux 6.7, so hashing must exist anyway, and a change that it misses (through a fork, a
discarded page or a moved mapping) is a wrong answer. Hashing stops a worker for 0.1 s for each GiB of its own guests. We
left it at that. `ByteSink::write_named` is the place for protection to come in, for cold heaps of many GiB on one worker;
guests' files use it already, since they have sums of their blocks.

## Packs, and not a file for each chunk or guest
A file for each chunk is a million files for Corvid. A chain of differences for each guest keeps 1,200 files to sync and
copy each time, and shares nothing between guests. So each worker writes one or two packs, and an image is a list of spans
of chunks. That list is itself stored as chunks, so an unchanged image costs nothing at all. The price is that a host which
takes over one guest fetches whole packs, which is why they end at 32 MiB, and why short chunks are never shared between
guests: the marker that ends a list of pages would have tied every guest to the first one's pack.

An index for the whole host would also share chunks between workers. They would then contend for it while the clock stands
still, and a pack could no longer be emptied by one worker's choice. We did not build it.

Packs hold no hashes. At Corvid's compression they would add 4% to every pack, and a restore can work them out from bytes
that are in the cache anyway.

## No collector
A worker has all that is in use in its guests' memory. So to empty a pack it only forgets it: the next checkpoint writes
those chunks again, the manifest stops naming the pack, and hosts remove what the committed manifest does not name. No file
is ever changed, so a crash in the middle of that leaves only files too many. Chunks that outlive their pack go into a
second pack, apart from those that have just changed; otherwise they would be moved again with each hot pack's death.

A worker must not build on a checkpoint that was dropped for lack of room. Each order therefore names the last one that
was committed, and the worker forgets younger packs.

Writing at most twice what changed, and holding at most 1.25 times the state, cannot both be had for data that does not
compress and changes evenly. We keep the bound on space. `benchmarks/checkpoints.py`, on a heap of 1,258 MB of random
bytes with a fixed, scattered set of changing pages:

| pages changed | MB written, each copy | peak disk / heap | CPU seconds | release 0.2.0 |
| --- | --- | --- | --- | --- |
| none | 0.02 | 2.0 | 0.32 | 1,260 MB; 4.0; 7.7 s |
| 1% | 12.6 | 2.06 | 0.39 | 1,260 MB; 4.0; 7.3 s |
| 10% | 126 | 2.5 | 0.97 | 1,260 MB; 4.0; 7.3 s |

With 1% changing and checkpoints 4 s apart, killing the guest's host late between two checkpoints cost 4.6 s, and 27.1 s in
release 0.2.0. The kill was noticed at once in both.

## The pace
The first pace counted only the time for which the clock stood still, and took the cheaper of the last two checkpoints as
its guide. On a real machine with eight cores, corvid-wan's loaded slowdown was then 4.05 to 4.74, against 3.54 without
checkpoints. Workers keep in step, so every moment for which an agent
takes one worker's core stops them all; and a cheap checkpoint during start-up says nothing of the loaded phase. Copying
now counts, as twice its wall time but at most 5 ns a byte, so that a slow disk alone does not make checkpoints rare. That
figure is an estimate. Each checkpoint is followed by twenty times its cost, though one dear one alone by at most 25 s.
Where both cannot be had, a run without faults comes before a quick recovery.

## What went wrong
- A forked process's pages reach the worker through a buffer, which ran headers and pages together. Any new header would
  have shifted every later chunk. The buffer now keeps the ends of its writes.
- Packs may now last for a whole run, where each checkpoint used to make fresh copies. Hosts therefore read them again
  with their logs.
- The seeded schedules, with other draws, found an older fault: a doubled order's late answer that a copy did not fit
  discarded a checkpoint that a ledger already named.
- The first index was `std::unordered_map`, and took more time in Corvid's checkpoints than hashing did.
