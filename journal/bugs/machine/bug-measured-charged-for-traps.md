# `cpu: measured` charged for the simulator's own traps

**How it showed.** With `rewrite_calls: false`, `getppid` took a guest 1,700 ns and `rdtsc` 2,600, for Linux's 185 and 11. A first store to a page
of `/dev/shm` took 7,800 ns for 3,400.

**Found by:** a check of the promises.

**Cause.** A burst's time was that of the host's thread, less the cost of an exit with no signal. Only the faults of watched stores were left
out, and those by one figure from the worker's start.

**Fix.** A trapping instruction has done nothing yet, so it is run again with the clock on it. That time is left out twice, and the handling once.
It serves for calls, `rdtsc`, the other telltales and faults. The three now take 240, 200 and 3,800 ns.

**Test.** `test_a_trap_costs_little_more_than_its_price`. `/dev/shm` has none, since its time depends on the host's file system.

**Tries and wrong guesses.** We meant to fault `/dev/shm`'s pages in outside the burst, blaming the host's file. The trap was the whole excess.

**Cost.** Each such trap takes twice the real time. Entering the thread is then left out once too often, which is about 100 ns for each
call that traps. A clock read is still charged 60 to 200 ns (`test_a_clock_read_costs_about_its_price` is an expected failure), and the faults of fetching generated code are still charged.

Timing an empty burst just before every read, and leaving out that very time and not an average, did not help: a read added 89 to 144 ns, against 90 to 113. So the excess is not drift. It is
probably the program's own code running cold after each exit.

**Tries at breaking:** a tester of the guest machine found that `int $4` lost its signal, since that comes after its instruction. Only true faults are taken again now
(`test_timing_a_trap_does_not_lose_its_signal`).

A second review found that the test had no lower bound: leaving a trap out too often would have passed. It now also puts computing between the traps,
and takes the median of what they add to it. That came to 135 to 175 ns on a host with four times as many busy threads as cores.
