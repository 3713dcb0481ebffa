# Winning back speed

## Problem
The checks and models of 0.3.0 made some things slower than 0.2.0. We timed each against that release with `cpu: free`,
on a machine with two or three runnable threads for each core.

Runs that merely alternated were useless there: a pair of Redis guests came out 28% slower, and then 6% faster. What
worked was to start both builds at once on one core, and to take the median ratio of their CPU times. That is good to about
a tenth, and worse for the shortest runs. For wall time we laid a profile out in steps of 4 ms, and read what the one busy
thread was doing.

## Memory that was not there
corvid-wan's host seemed to hold 13.7 GB, against 6.4 GB. Libraries are now mapped from copies in memory, and Linux's
`RssShmem` counts a page once for each guest that maps it. The figure is not only shown: it also decides whether a host has
room to rehearse a recovery, and when it is short of memory.

`Pss_Shmem` is right, but walks every page table, on the thread that sends heartbeats. We did not try it. The agent now adds up
the sizes of its workers' memory files, each once. corvid-dc with a fifth of its keys then showed 5.08 GB, against 4.96 GB.

## Start-up
Of the 430 ms that five guests took under the profiler, about 90 went on reading, summing, copying and searching libraries, one
after another, while the other cores stood idle. The agent knows the programs and their checksums before a worker exists, so it now
makes the copies on four threads, and takes its fingerprints on four too.

| Wall time of 12 runs, ms | Least | First quartile | Median |
| --- | --- | --- | --- |
| 0.2.0 | 311 | 356 | 389 |
| Before | 352 | 411 | 448 |
| After | 303 | 367 | 420 |

A later set put two nearly equal builds 10% apart, so the better evidence is the profile: the first worker's stretch of
copying and summing fell from about 65 ms to 30. No CPU time is saved, so one core gains nothing.

Our first version gained nothing at all. It looked for programs among the checksums that workers are told, and in a first
epoch there were none. They are now told the programs' from the start, which is also the stricter rule.

Each worker then still read and summed each library itself, so as to notice a change to the host's file. But a guest that reads
only the sealed copy has the run's version whatever the host's file does, so there is nothing to notice, and no sums are needed.

That change at first gained half of what we expected, and the profile still showed the summing. The run knew a library as
`/lib/...`, where a worker, which follows links itself, knows it as `/usr/lib/...`. So the stricter rule above had never applied
to a file behind a link, and a program that was replaced before its first start ran as replaced. The agent now gives true paths.

Smaller things went too: the worker's second `exec`, a table that was filled in full for one instruction, and the search for
telltales, which decoded each instruction up to 15 times. Five guests took 249 ms, against 282 before and 223 for 0.2.0 (medians
of 21 on a busy machine). The rest is the copies themselves, and syncing the results, and we would give up neither.

## Counting pages
Redis asks for its size ten times a second, and the scan behind that was the largest new item in corvid-dc's profile. To say
whether a page is a file's, Linux fetches its record of that page, which misses the cache. An anonymous region needs no such
question. In a small Corvid the scan fell from 253 samples to 144, with the same digest. Checkpoints ask in the same way now.

## The CSV
We expected decoding headers to be the cost of marking retransmissions. It was the marking: 30% of the time went on a miss in
a table of all flows, a miss on the packet's bytes, and sixteen passes over each batch. Sequence numbers are now taken out while
the bytes are at hand, and judged for each receiver in turn. Packets before `--from` are no longer kept or sorted.

| CPU seconds for 2.9 million packets | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| All | 1.5 to 1.8 | 2.9 | 2.4 to 2.5 |
| The last quarter second | 0.64 | 2.3 to 2.6 | 1.1 to 1.3 |

Using the buckets' memory again took off another tenth. The trace is still read from its start.

On many cores, half of the wall time was then one thread copying packets of 88 bytes into one growing array, for a parallel sort
that moved them again. Keys of 16 bytes are now dealt into slices of time and sorted there, the threads that read the tapes hand
sequence numbers straight to their receivers, and a row makes room once instead of at each character.

| 6.6 million packets, medians of three | 0.2.0 | 0.3.0 | Now |
| --- | --- | --- | --- |
| Wall seconds | 1.27 | 1.31 | 1.10 |
| CPU seconds | 5.1 | 6.3 | 5.1 |

## Around the run
We laid a whole corvid-wan command out in steps of 100 ms. Before the first guest ran and after the last, one thread was busy.

| Step | Was | Change |
| --- | --- | --- |
| Sampling routes for the planner | 0.1 s | Eight parts, each with its own seed |
| Making 1,200 guests' folders, putting their files in place, listing them to sync | 0.1 s each | Eight threads. The folder's lock and the syncs remain. |
| Dropping the logs from the page cache, after the last reread | 0.3 s | After the answer, not before |
| Removing the last checkpoint | 0.5 s | What the agents leave goes side by side |

The largest gain was [asking for huge pages in batches](fetching-ahead.md#huge-pages). In three alternated pairs on a busy machine,
virtual second 2 now came after 3.4 to 3.8 s, against 4.0 to 5.5 for 0.2.0. The end still takes 1.0 to 1.7 s against 0.55 to 0.8:
0.2.0 had no checkpoint to remove in so short a run.

Loading the keys touches 1.6 GB of buffers, of which at most 0.86 GB are in use at once, since a ring that doubles leaves its old
block behind. Compacting between rounds would save about 0.5 GB of first touches, but by our arithmetic spend half of the gain on
moving, so we did not build it.

## Long lists
Scenarios that nobody had tuned to found three costs that grew with the number of events. Each has 600,000 packets and 5,000 events,
and is timed in CPU seconds; with no events it takes 1.2.

| Events | What went through them all | Before | After |
| --- | --- | --- | --- |
| A link's loss changes | Each dropped packet, for the link's least delay | 14.0 | 0.9 |
| An access link is set, and never set back | Each event, to apply all before it again | 6.5 | 1.6 |
| Partitions | Each packet. A run of pings spent a tenth of its time there. | | 1.4 |

Nine other shapes (short processes, big files, many files, bulk TCP, floods, an irregular graph, idle days, much output, a crowd) were
run against 0.2.0 too. All but the crowd were also interrupted and resumed on two hosts, under both CPU models, and kept their digests and files.
A folder of 20,000 files for three guests took 13.6 s against 9.4, largely for syncing 60,000 results. Small files are now
unpacked on several threads, on the hosts and in the results. With all three builds at once on a very busy machine, that made it
13.8 s against 17.0 before and 16.3 for 0.2.0, for a tenth more CPU time. It still takes 1.6 times the CPU time of 0.2.0.

## What was left in 0.3.0
Ratios of CPU time to 0.2.0, on one core, medians of three pairs.

| Case | `free` | Default model |
| --- | --- | --- |
| A shell that does nothing | 1.14 to 1.35 | 1.4 to 1.6 |
| Five Redis guests | 1.28 | 1.51 |
| Python's start | 1.19 | 2.16 |
| Python's start, ten times | 1.04 | 1.49 |
| 500 forks and execs | 1.17 | 0.83 |
| Copy 256 MiB | 1.18 | 1.34 |
| Map 128 MiB that was written | 1.52 | 1.98 |

Python's start is dearer only once for each worker, by its sums and its copy. Copying is dearer by the sums, which run at
about 20 GB/s already, and mapping by the move into memory. An exec or an exit counts the process's pages, for `getrusage`,
which is about a fifth of that row's loss. An hour with one event a second took about 0.3 s on two local hosts, against 0.19 s:
see [skipping past a silent host](skipping-past-a-silent-host.md).
