# Ending many threads took quadratic time

**Found by:** a tester of limits.

**Showed as:** a process that exited with 8,000 threads took 0.7 s of the worker's own time, and one with 31,000 took 12.7 s. We also tried threads that sleep, or wait on barriers, semaphores, conditions, pipes and signals. Making, waking and joining those grew no faster than their number.

**Cause:** each thread that came to its exit looked at all the others, for one that was still in a call.

**Fix:** the process remembers that none is, or which one was. The second run now takes 1.4 s, with the same digest.

**Test:** none, since only the time differs, and the first test compared CPU times. `benchmarks/machine/growth.py --only left-threads` measures it.

**Cost:** none.
