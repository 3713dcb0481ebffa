# How little disk and time a checkpoint can take

Figures are from a shared virtual machine whose other cores were busy, and are of single runs unless several are given.

## Disk
Each disk with a copy must hold the old checkpoint until the new one is whole. So if a share *c* of the state changes and none of it compresses, two copies
peak at 2 + 2*c* times the state or more. Renewing one copy at a time would make the sum 2 + *c*. But one disk would still need as much as now, and the ledger
would have to name two checkpoints, each with a single copy. We did not build that.

**Holes in packs lose.** We had taken them for the way to that limit, and timed them before building them. On ext4, mounted with `discard`, a hole of 4 KiB
in a synced file took 82 to 92 µs of CPU time and 1 ms of wall time, on each host. Writing a page took 1.9 µs, and about 16 with its hashing and copying.
A scattered 1% of a GB would thus keep each disk busy for 2.6 s. Holes also do nothing for compressed frames, so the rewriting of packs would have stayed.

So we mended the rewriting, in three ways.

- **The worst case was not that everything changes, but that nearly everything does.** The few unchanged chunks kept every old pack for a further checkpoint,
  so by arithmetic a disk held three. Predicting that from the last checkpoint comes too late for the first burst, which sets the peak. So the index counts as it goes:
  while more than a third of the latest chunks have changed, an unchanged one is written again, unless its pack is needed already.
- A pack of 32 MiB is an eighth of a state of 256, and takes its room twice while it is emptied. Packs now end at a 16th of the state, and at 8 to 32 MiB.
- Small packs were merged on top of whatever else a checkpoint moved. They now share one allowance.

These are from the fixture of `tests/engine/images_test.cpp`, with 256 MiB and a new random share of the pages for each of 6 to 40 checkpoints. 100 MiB gave about the same.

| share changed | 1% | 3% | 10% | 20% | 30% | 50% | 80% | 95% | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Peak of two copies, against the state | 2.45 | 2.63 | 3.04 | 3.43 | 3.73 | 4.05 | 4.24 | 4.10 | 4.06 |
| The limit | 2.02 | 2.06 | 2.2 | 2.4 | 2.6 | 3 | 3.6 | 3.9 | 4 |
| Share of the state written each time | 4% | 8% | 21% | 36% | 46% | 94% | 99% | 100% | 100% |

## Hashing
Three hashes did not use AVX2. In cache, XXH3 takes 0.059 s a GB without it and 0.018 with it. A stream's hash is taken of each pack three times, and again at each rereading.
A fork's pages were hashed apart from the image, and all the head's too, although only those that a member still shares can be inherited.
XXH3 has no vector path for 128 bytes, so lines now take the step that it has for long inputs: 0.02 s a GB in place of 0.07.

A worker also stalled after each copy to its spool, whose lines the agent's cores had last. Stores that pass the caches cut that from about 0.075 s a GB to 0.045.
They gained nothing in a loop on one core, and nor did fetching further ahead or AVX-512.

| seconds of standstill a GB, from `large_state.py` with 768 MiB | first checkpoint: 0.8.0 | now | all changed: 0.8.0 | now |
| --- | --- | --- | --- | --- |
| A heap | 0.34 | 0.35, 0.45 | 0.40 | 0.18, 0.31 |
| With a live fork | 0.59 | 0.47, 0.41 | 0.62 | 0.56, 0.33 |
| Shared memory | 0.59 | 0.65, 0.75 | 0.44 | 0.71, 0.53 |

These were not alternated, and the machine's load differed, so we do not know whether shared memory has really become slower.
Half of its time is in `pread`, which waits for Linux's record of each page, and a tenth is in closing the mappings again.
A mapping that the worker keeps would spare the first, but a guest's other processes could not unmap it when they remove the file. We did not try it.

## Compressing
LZ4 is half of corvid-wan's standstill. We tried encoders of our own for its format, outside the product, on real packs. They look only at every few bytes, and want longer matches.
Copying costs about 2 ns for each stored byte, which takes back nearly all that they gain, and they need more disk. So LZ4 stays.

| encoder | corvid-wan: ns a byte | size | ns with copying | corvid-store: ns a byte | size | ns with copying |
| --- | --- | --- | --- | --- | --- | --- |
| LZ4 | 0.62 | 17% | 0.95 | 0.44 | 42% | 1.28 |
| With an acceleration of 8 | 0.59 | 19% | 0.97 | 0.43 | 44% | 1.30 |
| Every 4 bytes, matches of 8 | 0.38 | 23% | 0.83 | 0.27 | 48% | 1.22 |
| Every 8, matches of 16 | 0.27 | 30% | 0.88 | 0.20 | 51% | 1.22 |
| Every 16, matches of 32 | 0.12 | 44% | 1.01 | 0.09 | 60% | 1.29 |

## Copying
In a profile of corvid-wan on 32 cores, its two checkpoints stood still for 0.53 s of 11.8. Copying them lost another 0.35 s: four connections took 0.85 s, in which all
workers waited for those that shared a core with one. Spread over all cores, that CPU time is 0.13 s. So a large checkpoint now gets a connection for every second core.
That gain is by arithmetic, since on eight cores nothing changes.

A quarter of corvid-wan on eight cores took 17.5 and 15.5 s, against 14.2 and 13.7 without checkpoints. That is 23% and 13%, far from the 7% that we want.
Its two standstills explain only 0.73 and 0.55 s of it. About 0.2 s more comes after the summary is written, probably in removing the packs, and we have not traced the rest.

## A full cache of mapped files
It was emptied whole. Now a hand goes round the guest's files, and takes a 16th of the cache at a time, closing only those parts of the mappings.

| wall seconds | 0.7.0, with no limit | 0.8.0 | now |
| --- | --- | --- | --- |
| An LMDB store of about 40 MB through five power losses, with `memory: 32MiB` | 1.5, 1.9 | 2.4, 2.8 | 0.8, 1.2 |
| The same with `MDB_WRITEMAP` | 2.3, 2.5 | 3.0, 3.0 | 1.5, 1.7 |
| 300,000 random loads from a file of twice the cache's 768 MiB | 5.0 | 12.0 | 10.3 |

We had blamed the emptying for both losses, and were mostly wrong. The hand alone took the first row from 2.3 to 2.1 and the second from 4.2 to 2.6, in a busier minute.
The rest comes from giving every guest at least 64 MiB, in which that store fits. A miss costs a signal, a split mapping, two copies, and a page that is allocated and freed, and half of all random
loads must miss. With a smaller file, loading one, two and four blocks at a miss took 11.4, 8.2 and 9.7 s, against 13.4 for 0.8.0. Left to try: a limit that follows the host's free memory.

Core dumps now find a file's data without its cache, and `MADV_REMOVE` is only the file's own hole, so neither passes the limit.
With checkpoints, a mapped file of 4 GiB and `memory: 1GiB` peaked at 0.86 GB, counting every process's anonymous memory and the spool.
