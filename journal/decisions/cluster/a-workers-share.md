# What a worker holds

## Problem
Each worker decoded the whole scenario and plan: 1.5 KB for every guest of the run, in every worker. A worker has at most 300
guests, so memory grew with the square of their number. 24,000 light guests took 0.36 MB each, 50,000 took 0.51, and 100,000
would have needed 80 GB.

## Options
| option | outcome |
| --- | --- |
| Give each worker a scenario with only its own guests | A worker still needs every name, address, partition and link, so some 300 bytes a guest would stay in each. It also changes the type that every part reads. Not built. |
| Decode once, and fork the workers | An agent would no longer start its workers itself, with their own descriptors. Every host process would copy the page tables. Not built. |
| A flat format that is read in place | A second form of the scenario, to be kept equal to the first. Not built. |
| The first worker decodes into shared memory at a fixed address | Chosen. Workers already have their own `operator new` and one layout, so no reader changed. |

The same memory holds the tables that follow from the plan and are as large as it: names, links' histories, the sides of
partitions, and each port's place in its worker. It is read-only, so a guest's stray store cannot reach other workers through it.

Lookaheads were a dense matrix, and are now rows of the pairs that exchange packets. A worker polls only those workers' rings,
and one board for all the distant workers in a branch of the host tree.

Every host is still sent the whole scenario and plan. It needs the scenario for `resume`, and the plan to stand in for a lost host.
The plan of ten cells is 12 MB before compression, and takes a host 0.08 s to decode.

## What is left
For one light guest, from a worker's `smaps`:

| part | KB |
| --- | --- |
| Pages that the program, its loader and the C library have written | 96 |
| Its kernel, in some 200 small objects | 60 |
| The CPU model's caches and branch predictor | 44 |
| Page tables | 33 |
| A 300th of its worker | about 25 |

We had guessed that one large table would stand out in the kernel. None does. Less than 0.2 MB would take a smaller CPU model,
which changes digests, or sharing relocated pages between guests that have the same slot in different workers.

## Through checkpoints
With spare cores, a worker copied its whole first checkpoint into its spool. Workers whose guests average under 512 KiB now write their own packs. With a checkpoint each second, 3,000 light guests took
0.45 to 0.48 MB each in three runs, and take 0.28 to 0.34. Two alternate pairs took 16.6 and 5.1 s before, and 12.0 and 5.2 after. A thousand take 0.36 MB each, and 10,000 take 0.28.

100,000 were interrupted at 1.3 s, resumed and run to their end, once, in 113 s. Looks at their memory, seconds apart, found at most 0.26 MB each. The folder took 3.5 GB with its checkpoint.

## Planning
Loading, routes and a plan take 0.24, 0.51 and 2.2 CPU seconds for one, three and ten cells. Only 100,000 guests in one fat tree,
placed on up to 100 hosts, stood out, at 5.9 s for the plan. Two thirds of that was packing the same groups again and again.
