# A loop of `fnstenv` was not seen to spin

**How it showed.** Under `cpu: free`, `while (!rang) fegetenv(&saved);` did not get its alarm. With 0.5.0 the run took 0.4 s. No release had the bug.

**Found by:** a tester of [the fix that makes `fnstenv` repeat](bug-translation-shows.md) (model-run).

**Cause.** That fix made the search for spins give up at `fnstenv` and `fldenv`, since a step would store the host's record. Counting the loop to the limit would have taken hours.

**Fix.** They are stepped again, and zeros replace the record. Each also counts as 256 instructions, as [`iretq`](bug-loop-of-iretq-was-never-stopped.md) counts as more.

**Test.** `test_a_loop_that_stores_the_x87_environment_is_found_to_spin_and_hides_the_host`.

**Failed tries and cost.** With stepping alone the test took over two minutes: the worker carries these instructions out, so few ticks fall in the program, and a counted run looks only every 2²⁴ instructions.
The loop now takes 3 s, and gives 0.5.0's digest. The first fix's cost stays: two million rounds of `feholdexcept`, `nearbyintl` and `feupdateenv` took 24 s of CPU time under `free`, where they took 1.2 s.

**Tries at breaking:** by a tester of the fix, model-run. Loops of `fstenv` and of the 16-bit form get their alarm, see zeros and repeat. [One of `fnsave` does not get it](bug-loop-of-fnsave-is-called-stuck.md), as in 0.5.0.
