# A woken thread waited beside idle cores

**How it showed.** On eight cores, one of eight heartbeats stood still for 80 ms while a child of 1 GiB exited.

**Cause.** A core with no thread counted as idle even while it did the kernel's work, and a thread went back to its last
core.

**Fix.** Woken and queued threads both take the idle core that is free soonest.

**Test.** `conformance.threads.woken_beside_kernel_work`.

**Failed tries and cost.** None.

**Tries at breaking it.** In seeded mixes of weights, pins and sleepers on 2, 3 and 4 cores, the threads together had at
least 99% of the time that their pins allowed.
