# What it costs to write files and leave them

## Figures

A quiet machine of 32 cores, two local hosts, and three runs of each build in turn. The digests were equal. The last four rows are from `benchmarks/stored_blocks.py`, and ran side by side.

| CPU s: median (range) | 0.13.0 | 0.14.0 | Now | Peak MiB: 0.14.0; now |
| --- | --- | --- | --- | --- |
| 8 guests write and leave 128 MiB of random bytes each | 19.3 (17.5 to 19.9) | 18.3 (17.7 to 18.6) | 5.5 (5.5 to 5.6) | |
| 16 MiB rewritten 128 times at random | | 7.5 (7.1 to 7.9) | 5.0 (5.0 to 5.9) | 84; 40 |
| 256 MiB rewritten 8 times at random | | 12.6 (12.2 to 14.6) | 10.9 (10.5 to 11.7) | 1,294; 1,672 |
| RocksDB | | 23.6 (22.8 to 24.3) | 23.4 (21.6 to 24.0) | 979; 911 |
| PostgreSQL | | 30.0 (28.7 to 33.7) | 32.5 (29.4 to 34.4) | 719; 427 |

Rewriting is no longer slower than in 0.14.0. PostgreSQL's median is 8% higher, which lies within both ranges. **Leaving 1 GiB takes 3.5 times less than in 0.13.0, and misses the target of 6.**

## What each change was worth

These are shares of the profiles before the change, on a busy machine. None was timed alone.

| Change | Share that it aimed at |
| --- | --- |
| The read-ahead's search of 64 sequences had a branch that went either way at random. It is now one comparison. | 4% and 9% of the two rewritings |
| Collecting read each live block by a call of its own. It now reads 64 KiB at a time where a third of the pack lives. | 4% of the larger |
| Parity uses AVX2. | 4% of the fill |
| A write names its blocks first, and fetches their buckets meanwhile. | 5% of corvid-repair's long steps |

## What stands in the way

The target is 3.2 s. Each byte is written three times: to its pack, to the second copy, and to the results folder. A loop that only writes, syncs and removes 1 GiB in files of 4 MiB took 0.7 s of Linux's time, so those are 2.1 s.
The guest takes 0.65 s natively. That leaves under half a second for three more readings, the names, four checksums and two parities.

| Design, in that loop | s for each GiB | Verdict |
| --- | --- | --- |
| Buffered writes of 256 KiB, as now | 0.72 | |
| With `fallocate` first | 0.70 | No gain. |
| Writes of 1 MiB | 0.68 | No gain. |
| Files of 32 MiB | 0.56 | Large stores have those already. In a small one, the buffers would take more memory than the guests. |
| `O_DIRECT` | 0.24 | Not built. It could save 1 s on the two copies, which still misses. Restores and checks would then wait for the disk, and some file systems refuse it. |

The 256 MiB take 6.5 times their size, since two checkpoints on two hosts hold their packs' dead blocks. A checkpoint could copy only the live blocks of a pack, as 0.14.0 did, and so come to about 5.5.
One id would then name two different files, the pack and its copy, so we did not build that.

## Long runs

The same machine ran these once, beside a compiler at the lowest priority.

| | Result | Target |
| --- | --- | --- |
| The clock stands still when the coordinator's host restarts, at 0.5 GB of records; at 2.7 GB | 3.7 s; 8.8 s | 8 s at 2.3 GB |
| The same when another host is destroyed, at 2.4 GB | 1.6 s, and 14 s until more is saved | |
| Log files and threads after 220 replaced hosts, against after 10 | 35 against 17; 40 against 35 | 1.5 times after 150 |
