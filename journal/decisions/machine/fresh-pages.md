# What a fresh page costs the host

## Problem
A log of corvid-dc put 28,000 page faults in each simulated second, at 26 µs each, and 0.14 of its slowdown of 5.8. We meant to take them in
a worker's waiting time.

## What we found
- They are not steady. With 10 groups and 600 clients, each primary takes about 1,000 as its heap grows in the first loaded seconds, and then about 25 a second.
  With 60 clients they cease. In a profile of etcd's loading and requests, guests' own faults are 3.7%, and a native run takes those too.
- A fault took 2.4 µs on our well-used machine, in Redis and in a loop alike.
- Its balloon gives each free block of 2 MiB back to the hypervisor after two seconds, and that returns 4 KiB at a time, for 8.5 µs each. So a fresh huge page took
  4.3 ms (the median of 3,000), against 0.05 ms for one that was just freed. Small pages came from fragments that are never given back. On a machine that has just started they
  should cost about 11 µs, which would explain much of the 26.

## Options
| Option | Why not |
| --- | --- |
| Populate ahead of a growing heap, or use huge pages | A page counts as touched once it exists, so guests would be charged by what the host did. Contents cannot tell, since a store of zeros counts. |
| The same, with the pages write-protected by userfaultfd | A first store still faults, and hosts that forbid it would need a second way of counting. |
| Touch spare pages while waiting, and free a few at a time, so that the core's next faults get those | It keeps the counts, and would save the 8.5 µs. By the log's shares that is under 1% of corvid-dc's critical path, and by estimate 5% of a store whose heaps double. Each touch can delay the end of a wait by 11 µs. We had no machine with cold small pages to measure it on, so it is not built. |

What did pay was not to free pages that will be wanted again: see [forking-into-remnants](forking-into-remnants.md). A huge page is worth
taking only where it will be filled.
