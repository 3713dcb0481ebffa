# `resume` starts from a bookmark

## The problem
`resume` read every tape, decoded it again for the digest and the guests' output, and read every log from the hosts, before it started a
guest. That goes at about 40 MB/s, so it took as long as the run had been.

## The design
A checkpoint does not hold what the coordinator needs: the digest so far, the length of each output file, and all that guests were told of
their hosts' files. The results folder now keeps those in a bookmark.

A bookmark exactly at a checkpoint would need each log's position at that cut. Instead the state is drafted at any moment, and written once a
checkpoint has passed all its records. From then on nothing is compared with them, and each answer about a file binds for ever or never.

`resume` also mends a damaged folder, which it found by reading all of it. The bookmark has a CRC of each file's start. Up to 16 MiB are
checked at once, and more in the background. On damage the writer is opened again without the bookmark, and the old logs are read after all. The
run's end waits for the check. Files' sizes and times would not do in its place, since tapes grow after the bookmark.

## Figures
`benchmarks/commits.py resume`, single runs side by side on a busy machine:

| after | records | 0.6.0: seconds until the clock is back; coordinator's CPU | now |
| --- | --- | --- | --- |
| 1 h | 12 MB | 1.3; 0.46 | 1.1; 0.15 |
| 12 h | 128 MB | 10.2; 2.9 | 1.7; 0.21 |
| 23 h | 247 MB | 9.7; 6.2 | 1.4; 0.28 |

The CPU time that still grows is the check.

## What we got wrong
A bookmark syncs the output of each guest that has printed, so we rested 50 times its cost, and drafted the next before the rest. On a busy
disk the bookmark was then 20 s old, which was four simulated hours, and a `resume` took up to 1.1 CPU seconds. The rest is now ten times the cost, and
the draft follows it.

## Memory
Over the day the coordinator held between 28 and 62 MB, and the agent went from 12 to 29 MB. Much of the coordinator's is hashes of blocks since the last checkpoint, so it
follows the run's speed. Both now call `malloc_trim` at each epoch. After 0, 30 and 100 recoveries on four hosts, the coordinator held 23, 38 and 54 MB, and an agent
18, 25 and 27 MB. In 0.6.0 they went from 20 to 47 MB and from 12 to 28 MB in 30.

We then suspected the manifest, which lists every epoch's guests. But `mallinfo2` showed no leak: the coordinator had 29, 28, 19 and 28 MB in use after 0, 30, 60 and 100 recoveries, and an agent 3.1 MB after an hour
and 3.3 after 23. The rest was free memory in the C library's heaps, of which each epoch's new threads got more. Agents and coordinators now keep to four.

| MB after 0, 30 and 100 recoveries | coordinator | agent |
| --- | --- | --- |
| Any number of heaps | 38, 80, 64 | 17, 28, 32 |
| Four, in two runs | 17, 24, 29; 26, 47, 55 | 10, 17, 17; 14, 16, 17 |
| Two | 17, 22, 35 | 10, 14, 14 |

With two, planning ten cells spent 1.3 s in Linux, against 0.75 with four and 0.4 with any number. Over a day an agent now holds 8 to 11 MB, and the coordinator 40 to 61 with no trend.
The coordinator still doubles over the first recoveries, and so is not flat. Its hashes of blocks take a node of a map each, and a vector would halve them.
