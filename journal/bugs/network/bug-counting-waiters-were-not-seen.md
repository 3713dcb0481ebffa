# A lock whose waiters count their rounds limited little

**Showed as.** Eight threads that waited by `xchg`, with a counter and no `pause`, took 0.42 of the time for which they held the lock.

**Found by:** a reading of the manual for limits that excuse a wrong time.

**Cause.** [Such a wait](bug-brief-lock-limited-little.md) was known by registers that stayed the same from one stop to the next.

**Fix.** When a thread is stopped twice running at one place, its loop is read. The loop *polls* if it has at most 16 instructions, none of its addresses changes, and one of its branches depends on memory and on nothing
that the loop changes. Numerical code has an index in an address or in its branch, so it keeps its long bursts.

**Test.** `test_cores_take_as_long_as_they_hold_a_lock_whose_waiters_count_their_rounds`, with the count in a register and in memory, between threads and between processes.

**Failed tries and cost.** None failed. A waiter that calls a function in each round and counts is still not seen.

**Under `cpu: measured`** brief holds are still open, since an alarm cannot be aimed within a microsecond. Its expected failure was not strict: it compared two sums, and a busy host added to one.
Taking the quickest of 100 batches between barriers gave from 0.56 to over 0.75 of the held time, which is the bound. Now 32 threads come for the lock at one instant, 300 times. In the quickest round they finish within 2% of
the time of their holds, where it should be all of it.
