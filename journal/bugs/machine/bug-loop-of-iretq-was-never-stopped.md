# A loop of `iretq` was never stopped

**How it showed.** In a process guest its alarm never came, and the run failed as stuck. A VM was right.

**Found by:** a tester of [the fix for other such loops](../kernel/bug-loops-with-no-stopping-point.md) (model-run).

**Cause.** `iretq` is carried out for the program, and like the other such instructions it tested no budget. It is the only one of
them that branches.

**Fix.** It is a stopping point, like any other return.

**Test.** `tests/conformance/machine/every_loop_can_be_stopped.c`.

**Failed tries and cost.** None.

**Tries at breaking:** model-run. Under `modelled` and `measured`, an alarm stopped a lone `iretq` and a loop of `popfq` and `iretq`,
and a sleeper woke on time beside a thread that spun so. 300,000 of them under a repeating timer kept the carry flag, `rcx`, `r10` and
`r11`. 20,000 that set the trap flag gave as many traps as natively. Those two kept their digest on three hosts with checkpoints,
under `modelled` and `free`.

**Under `cpu: free`** the same loop still failed the run as stuck. The search for spins gave up at an `iretq`, and each one is carried out for the
program but counted as one instruction, so the 2³⁴ before slicing would have taken hours. The search now steps over it, unless it would fault or change
a segment. For a loop that changes something, each counts as 1,024 instructions, which is still less time than any CPU needs for it. The test is
`test_a_loop_of_iretq_is_stopped_by_its_alarm`. With an `inc` in the loop the run took 40 s on a busy machine, so that was checked by hand.
