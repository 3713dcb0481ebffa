# seccomp missed `restart_syscall`, the vsyscall page and `rdtsc`

**How it showed.** In a process guest, a sleep went on after a stop although the filter refused `restart_syscall`. The vsyscall page told the time to a thread whose filter
refused `time`. Strict mode allowed `rdtsc`.

**Found by:** a tester of seccomp, beside a VM's Linux (model-run).

**Cause.** A stopped call simply waits on, with no second entry. The other two never reach the kernel.

**Fix.** A relative sleep, a `poll` or a timed futex wait that a stop has disturbed is judged once more, as `restart_syscall`. The clock page says which mode the running thread has. With a
filter, the vsyscall page's stand-ins make a real call, shown at the entry's address. In strict mode `rdtsc` and `rdtscp` fault, at a rewritten site too.

**Tests.** `filters_and_restarts`, `filters_and_the_vsyscall_page` and `strict_mode_and_rdtsc` in `conformance.process`, and `test_a_filter_is_shown_this_call`.

**Failed tries and cost.** None failed. Each burst has one more store. The vDSO still answers in strict mode; on Linux that depends on the clock source.

**Tries at breaking,** by a tester of the fix (model-run): the change was read, and its tests passed 20 times on a busy machine. No real program was tried.
