# A VM's hardware watchpoints never fired

**Showed as:** a debugger could set a watchpoint or a hardware breakpoint, and the program ran past it.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause:** User-mode Linux stores the debug registers and never loads them. It also read them back at twice their index, so the last four came from other fields.

**Fix:** the kernel checks the values by x86's rules, gives them to the program's host process while that thread runs, and reads the status back. `exec` clears them.

**Test:** `test_a_debuggers_hardware_watchpoints_fire`, whose answers are those of a native run. By hand, `watch` works in gdb under both models.

**Failed tries and cost:** none failed. A watched thread runs in place, since the trap must come between the program's own instructions. So it computes for
free, as under single steps. A host that has no debug registers to give fails the run, and says so.

**Still open:** `test_a_thread_with_a_watchpoint_pays_for_its_computing` is expected to fail. No fix was tried.

**Tries at breaking:** by a tester of the fix, model-run. [A watchpoint that was off could end the run](bug-vm-watchpoint-that-was-off-ended-the-run.md).
