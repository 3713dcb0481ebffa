# Misses in a short loop with a call were never charged

**How it showed.** Ten dependent misses and a `getppid`, two million times, took 160 ns a round. With 100 more additions in the round they took 1,529.

**Found by:** a tester of the guest machine.

**Cause.** A sample goes on across calls, so it took the round for a tight loop and left it to [the spot checks](bug-short-spells-of-misses-were-free.md). Their
timings end at a call, so they found no loop to charge.

**Fix.** A call ends the loops that a sample is following. That round now takes 1,650 ns.

**Test.** `test_misses_in_a_short_loop_with_a_call_take_time`.

**Cost.** Modelled digests change.

**Free until the next sample.** Such a loop's price before correction is so low that it could take a million rounds to earn a sample. Now, in a run of 512 calls with
under about 130 cycles between them, each counts as 1 µs of work towards the next. Counting all calls would tilt samples to the code after calls, but a sample takes in several
rounds of so short a loop. The change is seen within about 2,500 calls, and such a loop takes a sample's 0.15 ms of real time that often.
The test is `test_a_short_loop_with_a_call_is_charged_for_its_misses_from_the_start`.
With a clock read in place of the call, the misses come to between 0.6 of their time and all of it.

**Tries at breaking:** none broke it. Only its digests were tried, with [the real servers and runtimes](../kernel/bug-strings-paid-for-no-bandwidth.md) of a review (model-run).

**Tries at breaking** the latest fix, by a tester of the fix, model-run: the nine servers of `docs/accuracy.md` stayed within their bound.
