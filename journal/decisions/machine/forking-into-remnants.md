# Forking into what an earlier fork left

## Problem
A PostgreSQL connection cost 6.4 times its native CPU time. Sampling was half of that. Most of the rest was the host process that
each fork got. Linux copies no page tables for shared memory or files, so the child faulted its way into our code, the arena and the
translations, as well as the guest's libraries and buffers. Each fault mapped 16 pages, and the exit unmapped them all. On a
virtualised host a fault takes 2.5 to 10 µs, and a connection took about 1,300.

## Options
| Option | Result |
| --- | --- |
| Make Linux copy our page tables | [Tried before](growing-with-the-work.md#what-did-not-help). Copying costs what the faults did. |
| Reuse an empty process, and map everything again | Not built. It spares our own faults only, and adds 300 `mmap` calls and a fresh page for each one written. |
| Reuse a process with the last child's mappings still in it | Taken |

A child that ends leaves a `Remnant`, which lists what its process has mapped. The next fork of that program unmaps and maps the
difference, drops the pages that the parent has not touched, and compares the rest with the parent's, through the shared parcel.
Only pages that differ are written, so the others stay shared with the process that was first forked. An `exec` prefers an empty
process, so that a shell keeps one of each kind.

Pages are counted from the host's page tables, so we feared for the digest. But a fork has just counted its pages. The record of them is
then exactly what must be copied, and all else must be dropped.

## Gains
CPU seconds from the scripts of `benchmarks/machine/programs.py`, with both builds and the native run sharing one core. The
hashes of the two builds were equal.

| Workload | Before | After | Natively | Host faults, before and after |
| --- | --- | --- | --- | --- |
| bash, 1,000 pipelines | 5.46 | 2.42 | 2.55 | 602,000 and 53,000 |
| bash, 3,000 subshells | 9.63 | 4.74 | 3.98 | 1,071,000 and 14,000 |
| xargs, 1,000 commands | 2.86 | 1.65 | 1.86 | 207,000 and 65,000 |
| PostgreSQL, initdb and 500 connections | 15.35 | 11.56 | 4.26 | 685,000 and 208,000 |
| dash, which uses `vfork` | 0.75 | 0.75 | 1.00 | The same |

A host process also opened its pagemap for every count, which was 1.3 to 4.8% of the samples in these profiles. A worker now keeps 16 open.

## Checks
A program of drawn memory calls and forks ran as a guest for 60 seeds. Its hash held under every variation, and its output equalled 0.7.0's for 59.
In the other, a `MADV_REMOVE` that failed had left pages open to stores, which only a real fork inherited. That older bug is mended.

## Costs and limits
- Idle processes hold their pages, and keep a guest from borrowing buffers. So a guest keeps none until its third start, which spares
  a Redis that forks once for each replica, and loses them after 10,000 grants with no start.
- A mapping keeps a deleted file's pages. So a remnant has only those changeable files that the child inherited.
- Copying costs more for each page than Linux's fork, so a space of over 32 MiB is forked as before. Python with 400 MB costs 1.4 to 1.8 times native.

## What is left, and what did not help
`mprotect` is now 15% of a connection: about 130 calls to see first uses of shared memory, 70 for the probes that estimate copies on
write, and one of 0.4 ms that closes the buffers again. Each splits or joins a mapping, for 4 to 9 µs. Those faults are charged for, so
fewer would be a coarser model. Taking a region's probes away in one call gave 2.60 s against 2.64 for the subshells, and was dropped.
