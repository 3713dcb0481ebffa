# A VM's hardware watchpoints never fired

**Showed as:** a debugger could set a watchpoint or a hardware breakpoint, and the program ran past it.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause:** User-mode Linux stores the debug registers and never loads them. It also read them back at twice their index, so the last four came from other fields.

**Fix:** the kernel checks the values by x86's rules, gives them to the program's host process while that thread runs, and reads the status back. `exec` clears them.

**Test:** `test_a_debuggers_hardware_watchpoints_fire`, whose answers are those of a native run. By hand, `watch` works in gdb under both models.

**Failed tries and cost:** none failed. A host that has no debug registers to give fails the run, and says so.

**Second fix:** a watched thread ran in place, since the trap must come between the program's own instructions, and so it computed for free. Now it runs translated.

- A watchpoint traps within a translation, straight after the access. The kernel steps on to the next of the program's instructions, which the table of sites marks, and reports it there.
- A hardware breakpoint is given to the translator. The page gets a translation of its own, which stops there unless the resume flag is set.

The tests are `test_a_thread_with_a_watchpoint_pays_for_its_computing`, and `test_a_debugger_sees_at_each_watchpoint_what_it_does_natively`, which compares 1,840 stops.
By hand, gdb's `watch` and `hbreak` stopped where they do natively, in two threads and within a `rep stosb`. The table of sites is half as large again, and a watched thread is slow in real time,
since the host's debug registers are set for each burst.

**Tries at breaking:** by a tester of the fix, model-run. [A watchpoint that was off could end the run](bug-vm-watchpoint-that-was-off-ended-the-run.md).
By a tester of the second fix, model-run: watched threads kept their digest through crashes of agents and a `resume`, and single steps beside a watchpoint and a breakpoint stop as they do natively.
