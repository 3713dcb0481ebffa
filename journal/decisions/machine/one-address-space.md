# Guests share their worker's address space

## Problem
The reference experiment wakes a guest about two million times in a simulated second. If each guest is a process, each
wake-up is two context switches and a cold TLB.

## Measured both ways
`isolate: true` is the design with a process for each guest, and runs the same kernel code. On
`examples/corvid/small.yaml` (45 guests, 168,519 packets), with both runs sharing one core so that they meet the same
noise:

| | CPU seconds, user + system, three runs |
| --- | --- |
| One address space | 2.5 + 0.7, 3.0 + 0.8, 3.0 + 0.9 |
| A process each | 3.5 + 2.9, 5.4 + 4.0, 4.6 + 3.8 |

So sharing is 2.0 to 2.5 times as fast, start-up included. The digests are equal.

## A whole slot for each process
We could have cut a slot into parts, so that a guest's second program also lived in the worker. But Go and the JVM
reserve many gigabytes each, and a forked child needs its parent's addresses in any case. So every process of a guest
has the same 55 GiB, and only one is in the worker. Addresses then cannot depend on where a process lives, and a restore
may house them differently.

The price is paid by fixed-address programs, since a worker can hold only one. The others spend a third of their
time on [passing the turn](passing-the-turn.md).

## Forking a crowded worker
We expected `MADV_DONTFORK` on the other slots to make a fork cheap. It does not: Linux copies the whole tree of
mappings and then removes each excluded one. In the start-up of 135 Corvid guests on one core, `clone` and `madvise`
were 15% of all samples, and the total grows with the square of the guests in a worker.

| A guest's first fork (`benchmarks/machine/costs.py`) | Among 40 guests | Among 400 |
| --- | --- | --- |
| Fork the worker | 5.3 ms | 45 ms |
| Fork an empty copy of the worker, and send it the guest's own pages | 1.2 ms | 0.8 ms |

The second is the commit "Start host processes from an empty copy of a crowded worker". It reuses the checkpoint code.
Copying loses to copy-on-write for a large guest, so one with more than 256 KiB of its own for each guest in the worker
is still forked. A guest that forks three times in quick succession moves to a host process, where a fork is an ordinary
one. A shell command then costs 2.2 ms, against 1.5 ms natively.

The empty copy was at first made only in a worker with eight guests, as its first program loaded. By then it held the
network's tables, and so did every process forked from it, and each fork copied their page tables. On a k=80 fat tree
that was 25 MB, and a shell command took 3.9 ms against 2.0 ms on a small one. Every worker now makes the copy before it
reads its routes, and the copy frees the topology. The two figures became 2.3 and 1.5 ms.

The same move protects the host's limit of 65,530 mappings. The planner allows 150 for each guest, but cannot know what
a program will do.

## The arena's allocator
Pages for each size class would cost a small guest one partly used page for each class. Instead all blocks are cut from
one rising pointer, with an eight-byte header and a free list for each class. An idle redis server's kernel is about
80 KB. Small blocks are never given back, so the arena's size is the sum of each class's peak; blocks of 16 KiB or more
are.

## Checkpoints
A checkpoint copies every page that the guest owns, with no tracking of changes. For a Corvid redis server of 6.3 MB
that took 14.4 ms, of which 12.8 ms were in the sink that compresses and stores. Six hundred of those every 30 s are
0.9% of 32 cores, so we did not build incremental checkpoints.

Each process used to be saved alone. A Python parent of 200 MiB with 20 forked children then made a checkpoint of 4.4
GB, all of which a restore put back in memory. The host does not say with whom a page is shared, and one process may not
read another's memory. So the family's head lists a 128-bit hash of each of its pages, and the others leave out those
that match at the same address. A restore forks them from the head, and drops or overwrites the rest. The checkpoint is
now 218 MB. One save and restore of that guest took 87 CPU seconds before, and 7 after, on a host that is slow to supply
fresh memory. Each member's pages are still read to hash them, at about 4 GB/s.

Writing that showed an older fault. A new child drops its `MADV_DONTFORK` mappings when it first has the turn, and a
checkpoint could be what first gave it that, after its table had been saved. Such a checkpoint could not be restored.

`PAGEMAP_SCAN` lists the pages where the host has it, as it skips empty page tables. Debian 12's kernel lacks it, so
reading `pagemap` remains, and a test compares the two.

## Huge pages
We marked every anonymous mapping `MADV_HUGEPAGE`, which is the most that huge pages could give: libraries and their data
are file mappings. The commit is "Time the learnt prefetch against none, and try huge pages (experiment)". With 135
Corvid guests on a core, each run sharing it with a baseline:

| | Baseline | Huge pages |
| --- | --- | --- |
| µs of CPU a packet, loaded | 14.5, 19.2, 22.4 | 13.9, 17.6, 21.4 |
| CPU seconds for the first eight virtual seconds | 16.1, 21.8, 26.5 | 16.7, 21.8, 26.7 |
| The worker's memory | 435 to 448 MB | 960 to 982 MB |

A gain of 4 to 9% under load went on clearing pages at the start, and cost 4 MB a guest where our budget is 1 MB.
We left them off.
