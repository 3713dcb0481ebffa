# A VM's watchpoint that was off could end the run

**Showed as:** a debugger turned one watchpoint on, and left an impossible condition in the bits of another that was off. Linux accepts that. In a VM the run failed
with `this host cannot trace a VM's program: Invalid argument`.

**Found by:** a review of the fix for [a VM's watchpoints](bug-vm-watchpoints-never-fired.md), which caused it (model-run).

**Cause:** the kernel checks the conditions only of watchpoints that are on. It gave the host all four addresses, and the host checks the condition of each that has one.

**Fix:** the host gets only the conditions of those that are on.

**Test:** `test_a_debuggers_hardware_watchpoints_fire`, whose program now leaves such a condition.

**Failed tries and cost:** none.

**Tries at breaking:** by a tester of the fix, model-run. A debugger wrote 9,600 random values to the debug registers of 400 children. Each ran to its end, and so did the run.
