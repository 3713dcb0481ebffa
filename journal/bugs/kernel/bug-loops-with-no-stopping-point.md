# A loop of stubs or of returns was never stopped

**How it showed.** Its alarm never came, and the run failed as stuck.

**Cause.** To save time, neither a jump to a library's stub nor a return tested the budget.

**Fix.** Both do.

**Test.** `tests/conformance/machine/every_loop_can_be_stopped.c`.

**Cost.** One more test of the budget at each return.

**Tries at breaking:** by a tester of the fix, model-run. Fifteen loops of jumps, calls and returns, in a process guest and in a
VM. [One of `iretq`](../machine/bug-loop-of-iretq-was-never-stopped.md) was never stopped in a process guest. A far return faults there, as
the manual says.
