# nice starved threads on several cores

**How it showed.** Of threads at nice -20, 0 and 5 on two cores, the last got 20 ms of 3 s, where its weight gives 740.

**Cause.** All cores shared one least runtime. The thread with a core to itself held it back, so the others were clamped
to their limits above it, and the lower limit always won. Pinned groups met the same.

**Fix.** Each core has its own least runtime. A thread is raised to a core's level when it gets that core, and one that
lags because its weight is worth more than a core is kept within a turn of its rival.

**Test.** `conformance.threads.weights_on_several_cores`, with free and pinned threads. The first example now gives
3,000, 2,260 and 744 ms.

**Failed tries and cost.** Taking the greatest runtime among running threads mended only threads that are not pinned.
Digests of guests with several cores change.

**Tries at breaking it.** Seeded mixes of weights, pins and sleepers ran on 2, 3 and 4 cores, and each busy thread's
share was compared with weighted max-min fairness. The worst had 96% of its due, and none stalled for more than 6 ms at
the weight of nice 0.
