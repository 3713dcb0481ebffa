# What bulk traffic costs a relay

## Problem
Relays took a third more CPU time once they kept what they send. And on [real hosts](ten-times-on-real-hosts.md), two of Ceph's three replays fell back on a rollback.

## Why the replays fell back
In one, a survivor closed the stand-in's connection. The other failed in its rehearsal, and no reason was kept. A survivor does that if it has not kept all that it sent, and the limit was a sixteenth of the free memory, or under 1 GB.
By arithmetic, the guests had sent 1.2 and 2.4 GB since those two checkpoints. On one machine, the busiest of eight hosts sent a third of all Ceph's traffic. So the limit is the likely cause, but the records cannot prove it.

The limit is now a third of the memory that is still free, and is read again every 16 MB. A lone agent can so keep a quarter of what was free, and any number of agents leave some. `recoveries` now says if too little was kept, and why a rehearsed replay failed.
With ten OSDs on eight local agents, a silent host was replayed in 5.1 s.

## CPU time
The figures are the relay threads' CPU seconds by `perf`, for TCP between 32 pairs of guests across a fat tree, on eight local hosts with `--window 1ms`. The runs are too short for a checkpoint to free anything,
so every kept byte needs a fresh page. Other work on the machine changed all times by up to half, so only the figures within one row compare. Builds took turns.

| change | GB | before | after | 0.6.0 |
| --- | --- | --- | --- | --- |
| Kept packets lie in huge pages (ac11216d, reverted) | 1 | 4.3, 5.0 | 8.1, 7.6 | 2.8, 4.2 |
| TLS records share packets, and a block gets all its pages in one call | 1 | 3.4, 4.9, 5.5 | 4.0, 4.6, 3.7 | 3.3, 3.7, 3.4 |
| Messages go in parts of 127 KB (4fa8a148) | 1 | 4.0, 4.6, 3.7 | 4.1, 3.8, 2.8 | 3.3, 3.7, 3.4 |
| The last two together | 4 | 18.4, 19.0, 14.8 | 14.7, 12.3, 17.1 | 14.7, 13.9, 11.1 |
| Packets go ahead in loads of 110 KB, in place of parts | 4 | 14.3, 16.0, 16.9 | 15.0, 14.6, 15.4 | 13.4, 14.6, 12.8 |

Huge pages lost in the kernel's clearing of them, probably because this virtual machine gives free ones back to its host. Loads gain little over parts, but nothing has to join them, and a feed is held once in place of three times.

We had blamed the copies, which were a fifth of the time. Without a window, over half of it was spinning. For 0.5 GB between 16 pairs, relays that had cores of their own took 8.5 and 8.0 s, and 3.9 and 3.4 s without spinning.
On two hosts of four cores, the wall time was 3.0, 3.0 and 3.2 s with it, and 3.4, 2.7 and 2.6 s without. So a relay now spins only while its messages average under 4 KB.
On a crowded machine, that run's relays then took 4.7, 2.6 and 2.9 s. They took 5.1, 6.3 and 2.7 s in 0.8.0, and 3.7, 3.5 and 2.4 s in 0.6.0.

## What is left
In a longer run of 2 GB, with a checkpoint every 500 ms to free their pages, relays took 6.3 and 6.2 s against 0.6.0's 6.8 and 6.6 s. Until the first checkpoint they still take about a tenth longer than in 0.6.0.
Encryption is nearly a quarter of their time, copying a sixth, and waking other threads an eighth. Left to try: sending straight from the kept blocks, and hearing a message in the link's own buffer.
