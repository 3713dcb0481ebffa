# Prefetching a guest's kernel as it wakes

## Problem

With dozens of guests on a core, nothing of a guest is in the cache when its turn comes. In a profile, three quarters of
`Cpu::step` was two loads: the thread's process, then that process's address space. `Arena::allocate` was 2.3% of all
samples, for a few instructions. Each miss waited for the one before it.

## What we tried

The workload is a small corvid-wan on one core: 45 Redis servers, 45 clients, 740,000 packets. The machine was busy with
other work, and wall times for one build varied twofold. So the measure is the samples in the worker and the C library
for each sample in Redis's own code. The builds ran side by side, four times each, and all gave one digest.

| Build | Ratio |
| --- | --- |
| No prefetching | 2.34, 2.54, 2.58, 2.63 |
| After each grant, list the kernel's objects; before the next, prefetch them. On waking a thread, prefetch its stack, TLS and code | 2.03, 2.04, 2.23, 2.34 |
| The same with a shorter list: only the first line of each free block, less of the timer heap | 2.05, 2.06, 2.13, 2.30 |
| The shorter list alone | 2.04, 2.04, 2.13, 2.24 |

The third is the commit "Prefetch a guest's kernel state as it wakes, and its stack as a thread wakes". We kept the
last, which saves about a sixth of the ratio.

We had expected prefetches to be nearly free. They are not: with the longer list, issuing them was 3.1% of all samples,
and those for the thread's stack another 1.4%, as much as they saved. So the list, `Footprint`, holds only what nearly
every wake-up touches.
