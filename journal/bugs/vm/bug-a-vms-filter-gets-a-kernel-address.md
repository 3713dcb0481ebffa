# A VM's seccomp filter was told an address in the kernel

**How it showed.** A filter that goes by `instruction_pointer` never matched, and a `SIGSYS` had 0x6001fec0 as its `si_call_addr`. 0.4.0 does the same.

**Found by:** a tester of a process guest's filters, with a VM as the referee (model-run).

**Cause.** User-Mode Linux's `KSTK_EIP` read the kernel thread's saved registers, and not the program's. Reading that code showed one more:
its `syscall_rollback` did nothing, so the handler found `-ENOSYS` in `rax`, where Linux leaves the call's number.

**Fix.** Both now do as on x86.

**Tests.** `test_a_filter_is_told_where_the_call_was_made` and `test_sigsys_tells_where_the_call_was_made_and_which_it_was`.

**Failed tries and cost.** None.
