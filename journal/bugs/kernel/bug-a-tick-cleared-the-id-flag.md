# The host's timer cleared a guest's ID flag

**How it showed.** One run of the ZooKeeper example failed as a JVM started: "Unknown x64 processor: SSE2 not supported". A JVM asks
whether there is a `cpuid` by changing bit 21 of the flags and reading it back. A loop that does so got the wrong answer about 30 times
in 3 million, with another digest in each run. 0.3.0 does the same. It also gave [the ZooKeeper example's odd
digests](../records/bug-zookeeper-seldom-has-another-digest.md).

**Cause.** The worker's signal handler cleared all flags, trusting `sigreturn` to give them back. Linux leaves that one out. So a tick
that came in translated code, and went straight back to it, cleared the flag at an instant of real time.

**Fix.** The handler keeps it.

**Test.** `conformance.machine.identification_flag`.

**Failed tries and cost.** None.

**Tries at breaking it.** Two processes of two threads set and cleared the flag between calls and sleeps, with and without a
timer's signal, under `modelled` and `free` and in every variation. It held. The nested task flag (bit 14) [did
not](bug-nested-task-flag-was-lost.md).
