# Fencing loads

## The problem

With only stores checked, a wild load could read whatever else was in the worker. The same fence would not do for loads as it was. Its step of 2 GiB held the translator's read-only tables together with low memory,
and the vDSO, which every program reads, touched the guest's kernel.

## What was chosen

- **A step of 512 MiB,** so that low memory ends at a step's edge.
- **A gap after the vDSO.** That moves the vDSO out of the addresses that are no power of two from any slot. The windows for those are just 8 GiB, and the arena fills them.
  Moving one arena up by 1 GiB put it 2^39 from a neighbour, which `Layout`'s test caught. Another slot's vDSO is outside the fence, so only the guest's own can be met.
- **Three instructions for a check,** where there were four. A 32-bit address cuts the rotated pointer short, in place of a `movzx`. A pointer with higher bits leads past the table, but the CPU refuses it anyway.
- **The thread pointer is trusted, as the stack pointer is.** Otherwise each stack protector would need an `rdfsbase`.
- **The fault is ours.** It used to be left to the CPU where the host had nothing mapped, so its details could tell whether a neighbour was there. Only masked moves are still left to it.

A gather's check is a loop. Unrolled, 64 of them would take 39 KB, which is more than a block may have. A signal for each would cost microseconds.

## What it costs

CPU seconds in alternating runs, at a load of 60 to 140 on 32 cores.

| | before | after | ratio of medians |
| --- | --- | --- | --- |
| Perl | 3.25, 2.82, 1.96 | 3.54, 2.49, 3.50 | 1.24 |
| Python | 1.81, 1.84, 1.96 | 2.96, 2.64, 2.72 | 1.48 |
| xz | 3.59, 5.00, 3.25 | 4.71, 4.31, 4.15 | 1.20 |
| Redis and its client | 0.68, 0.45, 0.60, 0.38, 0.42 | 0.46, 0.68, 0.59, 0.56, 0.77 | 1.31 |

Redis served the same 200,000 requests in a virtual second. A check through an index is not shared with the next, which is left to try.
