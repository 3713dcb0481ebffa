# Misses in a short loop with a call were never charged

**How it showed.** Ten dependent misses and a `getppid`, two million times, took 160 ns a round. With 100 more additions in the round they took 1,529.

**Found by:** a tester of the guest machine.

**Cause.** A sample goes on across calls, so it took the round for a tight loop and left it to [the spot checks](bug-short-spells-of-misses-were-free.md). Their
timings end at a call, so they found no loop to charge.

**Fix.** A call ends the loops that a sample is following. That round now takes 1,650 ns.

**Test.** `test_misses_in_a_short_loop_with_a_call_take_time`.

**Cost.** Modelled digests change.

**Still open.** Such a loop is nearly free until the next regular sample, and its price before correction is so low that this can take a million rounds. Counting calls towards
the next sample would tilt samples to the code after calls, and was not tried. `test_a_short_loop_with_a_call_is_charged_for_its_misses_from_the_start` is an expected failure.
With a clock read in place of the call, the misses come to between 0.6 of their time and all of it.

**Tries at breaking:** none broke it. Only its digests were tried, with [the real servers and runtimes](bug-strings-paid-for-no-bandwidth.md) of a review (model-run).
