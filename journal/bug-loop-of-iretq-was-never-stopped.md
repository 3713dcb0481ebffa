# A loop of `iretq` was never stopped

**How it showed.** In a process guest its alarm never came, and the run failed as stuck. A VM was right.

**Found by:** a tester of [the fix for other such loops](bug-loops-with-no-stopping-point.md) (model-run).

**Cause.** `iretq` is carried out for the program, and like the other such instructions it tested no budget. It is the only one of
them that branches.

**Fix.** It is a stopping point, like any other return.

**Test.** `tests/conformance/machine/every_loop_can_be_stopped.c`.

**Failed tries and cost.** None.

**Tries at breaking:** model-run. Under `modelled` and `measured`, an alarm stopped a lone `iretq` and a loop of `popfq` and `iretq`,
and a sleeper woke on time beside a thread that spun so. 300,000 of them under a repeating timer kept the carry flag, `rcx`, `r10` and
`r11`. 20,000 that set the trap flag gave as many traps as natively. Those two kept their digest on three hosts with checkpoints,
under `modelled` and `free`.

**Still open under `cpu: free`.** There the lone `iretq` is not stopped by its alarm, and the run fails as stuck after 120 s. A jump to
itself is stopped on time. The cause is inferred: the loop is not seen to change nothing, and each turn is carried out for the
program, so the 2³⁴ instructions before slicing take too long. Its test is in `tests/e2e/test_remaining_costs.py`.
