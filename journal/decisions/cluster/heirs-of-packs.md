# Heirs of packs

## The problem

A file that is rewritten at random took about seven times its size on two hosts. We listed every file of both hosts twenty times a second, by inode, while a guest rewrote 128 MiB at 400 MB/s. At the peak of 7.02 times:

| Where | Times the file's size |
| --- | --- |
| The committed checkpoint, on two hosts | 2 × 1.43 |
| The new checkpoint, on two hosts | 2 × 1.41 |
| Live packs that neither has | 1.33 |

So 1.7 were dead blocks in checkpoints. Much of the last row was compaction's copies of blocks that the new checkpoint had anyway: the keeper rewrote packs whose files could not go.

**The floor is four.** A checkpoint counts only once two hosts have it, and the last one must stay until then. If the file has wholly changed in between, the two share nothing. What the guest writes while the new one is copied comes on top.

## Options

| Way | Verdict |
| --- | --- |
| Punch holes in packs | Every check of a copy is a checksum of the whole file. It would change the format. |
| Compact at 1.1 times, and not 1.5 | It moves 4.7 blocks for each that is written, all the time, although only one instant in several seconds is saved. |
| Compact just before a checkpoint lists its blocks | The clock would stand for a copy of all the files. |
| Hold guests back, and take a checkpoint whenever a fifth has changed | It alone stays under four at any rate. But every version would then be synced on two hosts, where now most die in memory or unsynced. A worker that waits for a commit also cannot reach the checkpoint's instant. Not built. |
| **An heir with the same slots** | Built. A pack may have empty slots, so the listing can name a pack that does not exist yet, and the agent writes it in the background. No format changes. |

## Which packs get one

A new pack's heir is synced and sent in its place, so any with over 5% of waste gets one. For packs that a checkpoint has, we modelled uniform rewriting of a share between checkpoints. Each cell is the peak on two hosts, and the blocks that a checkpoint adds for each that has changed.

| Rule | 2% | 10% | 20% | 30% | 40% | 50% | 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Each pack under two thirds live | 4.15; 2.6 | 4.11; 2.9 | 4.08; 2.8 | 4.18; 2.0 | 4.00; 2.5 | 4.00; 2.0 | 4.00; 1.1 |
| A limit drawn for each pack, from 0.62 to 0.8 | 2.70; 3.2 | 3.28; 3.0 | 3.95; 2.7 | 3.87; 2.6 | 4.00; 2.5 | 4.00; 2.0 | 4.00; 1.1 |
| The emptiest, down to 1.5 in all | 3.10; 1.6 | 3.42; 1.6 | 3.67; 1.5 | 3.91; 1.4 | 4.06; 1.3 | 4.32; 1.3 | 4.88; 1.1 |
| **The emptiest, down to 1.25, and each under 0.4** | 2.66; 2.5 | 3.08; 2.3 | 3.34; 2.0 | 3.68; 1.8 | 3.76; 1.6 | 4.02; 1.5 | 4.00; 1.1 |

A rule for each pack by itself was our first guess. Packs of one age all reach it at the same checkpoint, which then shares nothing with the last. We built the drawn limits next, and measured 4.2 to 4.7 times where 0.17.0 took 3.7 to 4.4: on a loaded machine the share varies from one checkpoint to the next, and that rule rewrites nearly all as soon as a third has changed.

## Figures

Two local hosts, on a machine with a load of 100 to 200 on 32 cores, so **times are good to a quarter at best**. The load also makes checkpoints slow, which adds to the peaks. Each cell has two runs, and the digests were equal.

| File | Peak, times its size: 0.17.0; now | Median: 0.17.0; now | CPU s: 0.17.0; now |
| --- | --- | --- | --- |
| 128 MiB, wholly rewritten between checkpoints | 7.0, 6.5; 4.8, 5.0 | 4.1; 3.2 | 20.8, 25.9; 24.5, 24.4 |
| 512 MiB, about a quarter | 3.7, 3.9; 3.7, 3.6 | 3.2; 2.7 | 22.4, 21.2; 23.4, 25.2 |
| 256 MiB, about a fifth | 3.9, 4.0; 3.7, 3.6 | 3.2; 2.8 | 13.6, 11.4; 13.5, 14.9 |

With the drawn limits, the first row took 4.5 times at a lower load, with 18.2 CPU seconds against 19.1. PostgreSQL's benchmark in `benchmarks/stored_blocks.py` then took 383 MiB against 419, with the same CPU time.
So slow rewriting costs about a tenth more CPU time, in the agents, since checkpoints are kept at 1.25 times and not 1.5. Fast rewriting costs the same as before.

## What is left

A guest that rewrites its whole file between two checkpoints peaks at four times, plus what it writes while a checkpoint is copied. In the first row that is up to another whole file, because the guest replaces it three times a second. A host that is short of room still drops the new checkpoint first.
