# Cheap checkpoints blinded the balancer

`test_busy_guests_are_moved_to_an_idle_host_and_do_not_notice` usually takes 8 s. It took 110 s in one loaded CI run, which we wrongly put
down to the load. In a later one no guest had moved after 300 s.

**The cause.** The balancer needed a whole second without a checkpoint for each reading. Once checkpoints had become cheap, they came every
second, and so the *faster* the machine, the fewer readings there were. It now reads through checkpoints, and drops only a reading in which
they held the clock for over a quarter of the time. The test has a second case, with a checkpoint every 700 ms.

**Wrong guesses.** The first was that an idle worker's `sched_yield` made its host look slow; traces beside 10 and 28 busy loops showed nothing
of the kind. Traces beside the cluster tests then showed two real but lesser faults, and we took those for the cause:

- Four idle guests were charged up to 0.7 of a core, against 1.0 for four busy ones, since a worker's load was all the time in which it did
  not wait for another. It is now at most what its CPU time or the sightings of its guests support.
- One reading with a small gain set the evidence back to nothing. It now takes away a quarter.

With both mended, a loop of the test still took 197, 19, 134 and 86 s. The traces had shown the answer all along: 8 to 19 readings in 30 s.
We had read their values, and not counted them.

**One more cause** showed in a reviewer's loop, once in eight tries at a load of 150. A single stall marked an idle host as slow, and nothing
cleared that while its wake-ups had to queue. A stall now counts only in its own reading. The end-to-end test also hides the machine's run
queues from the agents, so that a crowded machine cannot make its idle host a slow one.
