# A VM's seccomp filter is told an address in the kernel

This is open, and no fix was tried.

**How it shows.** A filter that goes by `instruction_pointer` never matches, and a `SIGSYS` has 0x6001fec0 as its `si_call_addr`. 0.4.0 does the same.

**Found by:** a tester of a process guest's filters, with a VM as the referee (model-run).

**Cause.** User-Mode Linux's `KSTK_EIP` reads the kernel thread's saved registers, and not the program's. A fix needs a new VM kernel.

**Test.** `test_a_filter_is_told_where_the_call_was_made`, as an expected failure. It passes in a process guest.
