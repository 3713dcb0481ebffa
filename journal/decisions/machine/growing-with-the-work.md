# Finding costs that grow faster than the work

## Problem
Everything had been tuned on Redis. Three figures from other programs looked bad: a shell took 6.7 CPU seconds for 1,000
pipelines, PostgreSQL had a slowdown of 6.8, and the JVM took seconds to start. We meant to tune those.

## The figures that looked bad were not
We first ran the same work natively (`benchmarks/machine/programs.py`). The shell took 2.4 to 5 s there too, and
PostgreSQL and the JVM were quicker as guests. Of thirteen workloads none took more than 1.7 times its native CPU time.
The old figures came from a machine with a load average over 100, and a slowdown says little about a program that mostly
computes. [Another entry](../../releases/figures-of-parts.md#programs-against-linux) has the table.

The real gaps were at sizes that no example reaches. So we timed each kind of thing that a guest can hold at one size
and at ten times that (`benchmarks/machine/growth.py`).

## Ten times as many
CPU microseconds for each thing, at the count and at ten times the count. They are medians of three alternated runs on
a virtualised AMD EPYC that ran nothing else. "Before" is commit `a686589`.

| Things | Count | Before | After | Natively |
| --- | --- | --- | --- | --- |
| files | 10,000 | 62 and 62 | 65 and 63 | 53 and 73 |
| open-files | 1,500 | 78 and 91 | 100 and 88 | 60 and 59 |
| file-pages | 25,000 | 6.5 and 7.5 | 6.3 and 7.8 | 6.4 and 16.9 |
| locks | 1,000 | 9.1 and 131 | 9.4 and 127 | 4.7 and 85 |
| descriptors | 1,500 | 6.6 and 6.3 | 8.0 and 6.4 | 24 and 29 |
| mappings | 3,000 | 31 and 259 | 12.9 and 26 | 8.2 and 8.0 |
| heap-pages | 50,000 | 2.9 and 2.8 | 3.5 and 3.0 | 2.9 and 2.8 |
| threads | 2,500 | 55 and 107 | 67 and 52 | 116 and 176 |
| processes | 500 | 816 and 4,565 | 652 and 820 | 212 and 217 |
| programs | 200 | 1,455 and 2,425 | 1,804 and 1,694 | 1,294 and 1,369 |
| acceptors | 30 | 5,507 and 25,402 | 1,280 and 1,205 | 1,328 and 1,676 |

**Processes.** `wait`, `exit` and `fork` each looked at every process. We had thought that a scan of a few thousand
was cheap, and it is. But half of the samples were page faults: a new host process has no page tables for the arena, so
each scan faulted in a page for every few processes, and each child kept those tables. Children and groups are now
indexed, and the idle host processes have a list of their own.

**Mappings.** The search for room went down the list of gaps, on the guess that gaps are few. An allocator that returns
every other page makes many, all too small. A tree that knows the largest gap below each node would do, but the standard
library has none. Gaps come in few sizes, so they are also sorted by size, and a search looks at one of each. The rise
that remains at 30,000 includes the guest's one move out of the worker.

**Threads.** Sending a signal copied the list of a process's threads, and ending a thread searched it.

**Acceptors** are a prefork server's processes, with 20 connections for each: see [passing-the-turn](passing-the-turn.md).

**Locks** on ranges of one file are a list on Linux too, with the same growth. We left them.

## Ten times something else
Three more costs grew with a size that had nothing to do with the work:

| The cost of | grew with | See |
| --- | --- | --- |
| A fork | The network | [one-address-space](one-address-space.md#forking-a-crowded-worker) |
| A checkpoint | The number of forks, times their parent's memory | [one-address-space](one-address-space.md#checkpoints) |
| An `msync` before a power loss | The file | [power-loss](../files/power-loss.md#stores-to-a-mapping) |

Starting 600 guests on a core took 9.7 to 12.8 times as long as starting 60, for Perl, bash, `redis-cli` and Python.

## What did not help
A fork still costs twice what it does natively, and takes 41 page faults against 18. A third of those are on the
worker's own code, whose page tables Linux does not copy. Writing to one page of that code makes it copy them, and took
the faults to 28. The time did not move: 0.87, 1.16 and 1.62 s for 3,000 forks, against 0.86, 1.15 and 1.59 s on the
same core at the same time. A shell's pipelines were 2 to 4% slower. Copying the tables costs what the faults did.
