# A loop of `iretq` stopped a VM's clock

**Showed as:** its alarm never came, even under `cpu: modelled`. [The entry for process guests](../machine/bug-loop-of-iretq-was-never-stopped.md) wrongly says that a VM was right.

**Found by:** [running each kind's tests on the other](../../decisions/kernel/one-kinds-bugs-on-the-other.md) (model-run).

**Cause:** the instruction traps for the kernel to carry it out, and a trap gives back the price of what has not run.

**Fix:** it stays paid for, and has the price of the other serializing instructions in both kinds of guest.

**Test:** `test_a_loop_of_iretq_lets_time_pass`.

**Failed tries and cost:** at its old price of one cycle, 200 µs of the loop took 39 s on a loaded machine.
