# A loop of `iretq` was never stopped

**How it showed.** In a process guest its alarm never came, and the run failed as stuck. A VM was right.

**Found by:** a tester of [the fix for other such loops](bug-loops-with-no-stopping-point.md) (model-run).

**Cause.** `iretq` is carried out for the program, and like the other such instructions it tested no budget. It is the only one of
them that branches.

**Fix.** It is a stopping point, like any other return.

**Test.** `tests/conformance/machine/every_loop_can_be_stopped.c`.

**Failed tries and cost.** None.
