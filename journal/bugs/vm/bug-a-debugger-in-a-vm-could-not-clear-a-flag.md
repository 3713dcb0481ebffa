# A debugger in a VM could not clear a flag, and so changed the program's answer

**Found by:** a tester of VMs, by reading User-mode Linux's own code for x86 after small programs had shown differences there.

**Showed as:** gdb stopped a program between a compare and its use, called a function, and went on. The program then found 0 equal to 99.

**Cause:** User-mode Linux only adds the flags that a debugger sets. Its neighbours had more mistakes:

- `PTRACE_ARCH_PRCTL` changed the base of the debugger, and not that of its child.
- `arch_prctl` and `clone` took any base, and the program then died where Linux gives `EPERM`. A debugger could likewise take a child's code segment away.
- `exec` wiped the number of its own call before a tracer had seen it end.
- An offset in the middle of a register panicked the kernel.

**Fix:** the patch makes all of them as on x86.

**Test:** `test_a_vm_answers_as_linux_on_x86_does`, which also runs each case on the host.

**Cost:** none.
