# Keeping a real store's data on disk

## The problem
A mapping cannot be checked for a host's damage, so a mapped file was moved whole into a memfd. etcd's and LMDB's databases thus lay in
the host's memory, however large. Checkpoints read each changed MiB of a file while the clock stood still, and all of a file that had been
mapped writable, of shared memory, and of processes that had a live fork. Figures are from `benchmarks/large_state.py`, in single runs
on eight cores of a shared virtual machine whose other cores were overloaded. Fresh memory costs it 0.5 to 1 s a GB.

## Mappings of a cache
We weighed three ways to let a mapped block leave memory, and built the last.

| way | why not |
| --- | --- |
| Map the file on disk, with no name, so that nothing else can write it | A disk that returns wrong bytes still reaches the guest. |
| userfaultfd, to fill holes of the memfd as they are touched | Containers refuse it, so the other way would have to exist too. |
| The faults that the disk's model already takes. A mapping is closed but for pages that are ready, and no guest can tell what is open. | |

Opening a part now reads its blocks into the memfd, checked. To make room, all the guest's mappings are closed, and all its caches are
written back and emptied. We did not build a finer choice: nothing says which blocks are in use, and each round costs every process its
faults again. Only the block in which a file ends stays, since a mapping can store past the end, and the disk cannot hold that.

300,000 random loads from a file that fits took as long as before. From one of twice the cache's size they took 14.7 s in place of 4.2,
with half the memory and the same digest.

The random test of the cache found one bug before it was released. `PageSet::first_in` gives an empty run that may *start* beyond the
range, so a load ran on to the next cached block, and left bytes that nothing counted.

The timer that put idle files back on disk, and the rule for files that outgrew their stay, are gone: a write no longer fills the cache.

## Borrowing blocks
Each block has a sum already, so a worker knows what has changed without reading. It gives its agent only offsets and sums. The guest may
overwrite a block before the agent gets there. A lock or a reflinked snapshot would do, but the first stalls the guest and the second needs
XFS. Instead the worker copies such a block to the same place in a side file first, and the agent takes whichever of the two has the right
sum. If neither has, the disk has damaged it. The agent removes the side file when it is done, which is how the worker learns of that.

Where the file system can, the agent clones the blocks into the pack, and checks them there. On XFS, a file of 400 MiB with two copies of
its checkpoint took 918 MiB, of which the live file alone took 515.

Blocks are known by place, not by a hash in the index, which took about 100 bytes for each. A sum of 64 bits is too short to find equal
blocks among millions. So equal blocks are stored once only if their whole stretch of 256 KiB is equal.

## Shared memory
It is a cache that is never emptied, and the same faults say what has been stored to. Closing it at every checkpoint would cost each of
PostgreSQL's processes hundreds of faults to spare 128 MB of reading. So it is closed once checkpoints have read 64 MiB for each process.
Borrowing it as files are borrowed would only move the copying to the guest's next store.

## Forks
A page that neither a child nor the head of its family has written since they were equal is still equal, so neither is read. A large child
is protected from its fork on, or the first checkpoint of each `BGSAVE` would hash both heaps.

## Writing on many cores
A worker used to fill its spool and hand it over at the end, so a first checkpoint, with no spool, was written by one core. It now hands
over each full pack, and takes the slots again once they are written. We did not fork the worker to get a snapshot: arenas are shared
memory, and every page that is written afterwards would fault, which costs more than copying it.

A spool of 128 MiB that was not made ready gave 0.57 s a GB for a first checkpoint of 512 MiB. A large worker now gets 384 MiB beforehand.

## Figures
Seconds of standstill for each GB: before, with 512 MiB, and now, with 1 GiB. The machine was busier for the second, and where two runs were
made both are given.

| state | first checkpoint | nothing changed | 1% changed | all changed |
| --- | --- | --- | --- | --- |
| A heap | 0.91; 0.31 and 0.53 | 0.012; 0.013 | 0.025; 0.022 and 0.029 | 0.66; 0.26 and 0.29 |
| The heap of a second program | 0.86; 0.44 | 0.006; 0.007 | 0.015; 0.011 and 0.016 | 0.46; 0.20 and 0.23 |
| A heap with a live fork, which keeps the old pages | 1.03; 0.62 | 0.19; 0.015 | 0.23; 0.039 | 0.74; 0.65 |
| Shared memory | 1.24; 0.38 and 0.43 | 0.21; 0.004 | 0.23; 0.039 and 0.048 | 0.57; 0.41 and 0.46 |
| A mapped file | 1.10; 0.36 and 0.38 | 0.23; 0.004 | 0.32; 0.044 and 0.049 | 0.73; 0.19 |
| A written file, now only, with 512 MiB | 0.019 | 0.006 | 0.012 | 0.023 |

A whole `resume` takes 0.8 to 1.3 s a GB, and 2.1 with the fork. A mapped file of 10 GB, with `memory: 1GiB` and no checkpoints, took 0.85 GB
while a guest's cache could have 768 MiB. A checkpoint's spool comes on top, so the cache now has half the guest's memory, in which changes count twice.

What is left for a heap is hashing (0.06), the hashes of lines with their memory (0.1), the index (0.05) and the copy. A first checkpoint
also waits for fresh memory. Shared memory spends half of its time in `pread`; a mapping of the worker's own might halve that.
We tried keeping the hashes of lines for only a 16th of a long row of changed pages. A heap whose every page changed in one line then
still took no patches at its fourth checkpoint, probably because the samples kept dead packs alive. We dropped it without timing it.

## Small guests
A quarter of corvid-wan on eight cores has no spare core, and its checkpoints cost what they did: LZ4 has nearly half. An acceleration of 6
gained 5% of that, so we left it. Watching mappings from 2 MiB, and not from 16, changed nothing there that we could measure.

## Disk
Both hosts must keep the old checkpoint until the new one is whole on both. So with a share *c* of incompressible state changed, no design
that keeps two copies at all times peaks under 2 + 2*c* times the state. We measure 4.2 when everything changes.
With a scattered 1% of a file changing each time, it is 2.1 after five checkpoints. After 23, when packs are being rewritten, it is 2.47 for 1 GiB
and 2.69 for 256 MiB. A recovery then makes those 3.6 and 3.8, with the dead host's copy.
Punching holes in packs would spare the rewriting of half-dead ones, and reach that bound in between. It needs a checksum of a pack's live
parts in each manifest, and we did not build it.

## A review's tries
A random program mixed about forty kinds of call on mapped files, memory files and large files of the host, in up to three processes and their forks.
It printed what it does on Linux, and had the digest of the code without a cache, through checkpoints, a host's crash, a dead worker and two resumes.
LMDB, with and without `MDB_WRITEMAP`, and a mapped SQLite lost no commit in five torn power losses with 32 MiB of memory. Nothing needed mending.

[A later entry](limits-of-checkpoints.md) has holes in packs, and a cache that is no longer emptied whole.
