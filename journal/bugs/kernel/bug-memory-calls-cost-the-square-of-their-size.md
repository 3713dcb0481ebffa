# Memory calls that cost the square of their size

## Problem
A Perl one-liner ran 14 times slower than natively, since a block that `realloc` grew a page at a time was moved at every call. Two
such one-liners of our own did not show it. It takes two large holes: a mapping goes to the top of the highest one that fits, where it
cannot grow, and then to the top of the other. Linux does the same, but moves page tables where we copy pages.

We then added such uses of memory to `benchmarks/machine/growth.py`, and found more of the kind. Times are CPU seconds of single runs
on a busy machine.

| Case | Cause | Mend | Before | After |
| --- | --- | --- | --- | --- |
| A block grows to 10,000 pages | As above | A block that creeps is given room to double. | 43 | 0.13 |
| 30,000 scattered pages of a new mapping are touched and given back | Each 16 pages earned another count of the whole mapping. | Past 1,024 runs, a count must find as many pages as there are runs more. | Over 8 | 0.67 |
| 3,000 files are mapped and synced | Each sync closed the opened offsets in every mapping. | Openings are kept as runs of addresses. | 6.1 | 0.34 |
| A million reads of a mapped file three times the size of `memory`, 98% of them hot | Each eviction closed every mapping, so hot pages faulted again. | The latest 32 losses are listed, and only they are closed. | 4.1 | 1.9 |
| 25,000 pages change their protection | The host's mappings were counted every 1,800 changes, for up to 30 ms. | They are counted only if they could be too many. | 2.5 | 1.4 |
| Stores to 100,000 scattered pages of a file | The same, and a search for the largest ready stretch from the top | The search starts from one page. | 3.9 | 2.6 |
| `java -version`, ten times | 2,500 signals for the stores that relocate its archive, and a count of pages after many | One stop maps in up to 64 pages of a sequence, at the same price. | 2.34 | 2.04 |
| 1,000 programs at once under `memory` | Each memory call summed every process's pages: a tenth of the samples. | The sum is kept. | | |

The first two and the JVM's change digests: the first by addresses alone, and the others by when pages are paid for. The JVM's
virtual time moved by -2%, and by +1% when it compiled a class. The rest kept their hashes.

Shared memory used to fault once for loads and again for stores. It is never clean, so one fault now opens it to both.

## A mistake, and a loser
Guarding a region now edits the record of openings. A fork of the worker's space was guarded in its parent's name, which made the parent forget
what it had open. An old unit test caught that.

"Hold a guest's latest small files in its arena" took 20,000 of SQLite's commits from 2.09 s to 0.87, since no journal reached the host. It gave git, make
and rsync nothing. It also kept long-lived small files off the host's disk for good, so that the test which spoils live files failed. It is reverted. A second
try should let such files age out.

## Left
A process near `vm.max_map_count` still counts its mappings often. A count still asks the host once for each writable region, which is a quarter of the cost of 10,000 threads under `memory`.
