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

Each worker still reads and sums each library itself. It could take the sums from the sealed copy, but would then not notice
that the host's file had changed.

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

## What is left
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
see [skipping past a silent host](../decisions/engine/skipping-past-a-silent-host.md).
