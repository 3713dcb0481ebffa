# `peak_memory_bytes` left out whole guests

**Showed as:** four guests that held 600 MB showed as 62 MB with a mapping of 1 TiB, 70 MB after a `fork`, and 44 MB with `isolate`. VMs counted for nothing too. The price of a move, and the sizes by which guests are placed, use the same figure.

**Found by:** a trial of storage systems (model-run).

**Cause:** only the workers' own processes were measured, on purpose: a guest's may be thousands, and share most of their pages.

**Fix:** a thread of the agent takes a census of the workers and all their descendants. Memory files count once, by inode. Private pages count by `Pss_Anon`, which needs a walk over the page tables:
4 ms for 150 MB, where `status` takes 39 µs. So walks are made only when the counters are in doubt, after a fork or faults on shared pages, and the counters give the changes between them.
`kcmp` tells which processes only borrow their parent's memory or descriptors. The censuses get a two-hundredth of a core, with 100 ms in advance, and the walks get the same.

**Tries,** with those four guests, whose peak lasts for no wall time since they then sleep and exit. The machine's load was 50 to 117.

| Design | MB, in four to six runs |
| --- | --- |
| Rests that double from 2 to 100 ms while nothing grows, and a walk for each new process | 524 to 666 |
| Rests of a thirtieth of the time since the last growth, with walks paid from the same budget | 257 to 645 |
| The same, with walks only when in doubt, and from a budget of their own | 658 to 668 |

We first blamed the load for the second row. A log of each census showed that walks of 9 to 15 ms had used up the budget. Walking whenever in doubt then did the same while four forks rewrote their pages, and gave 418 MB for 600.
So the advance is now spent only once the doubts have stopped growing.

**Not taken:** `VmHWM`, which goes with its process, and whose sum over processes is no peak. A control group, which a user's agent may not make.

**Test:** `memory/test_peak_memory.py`.

**What is left:** it is still a sample. Where `kcmp` is forbidden, as in some containers, a process that holds a worker's mapped files counts that worker's memory a second time.
