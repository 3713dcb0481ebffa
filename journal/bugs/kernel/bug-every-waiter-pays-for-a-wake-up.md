# Every waiter paid for one wake-up

**How it showed.** With 256 workers on a file lock or a System V queue, a request took 1.5 ms. Linux takes 35 to 140 µs.

**Cause.** All were woken, and each was charged a change of process to find that it had to wait again.

**Fix.** These calls now tell without running whether they must wait again, as reads do: `flock`, record locks,
`msgrcv`, `msgsnd`, POSIX queues, and writes to pipes. The example takes 25 to 36 µs.

**Test.** `conformance.process.one_wake_up_among_many`. It does not cover senders and pipes' writers.

**Failed tries and cost.** None.

**Tries at breaking it.** Waiters for typed messages, room in a queue, ranges, whole files and POSIX queues met
downgrades, partial unlocks, signals, timeouts and removal. Every result matched a VM guest.
