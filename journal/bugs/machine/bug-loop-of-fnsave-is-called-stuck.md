# A loop of `fnsave` is called stuck

**Mended since.** The one search for spins that [is left](../../decisions/machine/translating-free.md) reads operands of any width, and the test passes. What follows is from before.

**How it shows.** Under `cpu: free`, a loop that runs `fnsave` until its alarm rings does not get the alarm, and after `--stuck-timeout` the run fails. 0.5.0 does not give it the alarm either.

**Found by:** a tester of [the fix for loops of `fnstenv`](bug-loop-of-fnstenv-was-not-seen-to-spin.md), model-run.

**Cause.** The search for spins gives up at an operand of over 32 bytes, and this one has 108. The instruction is so slow that counting up to the limit for slicing outlasts the timeout.

**Try.** With `kWidestOperand` at 108, loops of `fnsave`, with and without `frstor`, got their alarm in 5 s. It was not kept: it changes which loops are skipped under every model, which was not
tested, and `fxsave`, with 512 bytes, would still be too wide.

**Test.** `test_a_loop_that_saves_the_x87_state_is_found_to_spin` is expected to fail.
