# No VM started on a host with AMX

**Showed as:** on a Xeon of model 207, every run with a VM failed as "workers keep dying", and so did 536 tests.

**Found by:** a tester of the host's settings (model-run).

**Cause:** User-mode Linux keeps 2,696 bytes of vector state for each thread, and handed them to `ptrace` as they were. `PTRACE_SETREGSET` refuses less than the host's whole
area, which is 11,008 bytes with AMX, so a guard stopped the kernel. The bytes also had the host's layout: a signal frame held AVX-512's masks at 832 on AMD and at 1,088 on Intel.

**Fix:** every host takes one path. A thread's state has Intel's layout, and is copied by component to and from one buffer of 64 KiB. `ptrace_regset` in Linux's kernel/ptrace.c cuts a longer
buffer to the host's size, so nothing has to learn that size. Components that programs cannot use, such as AMX, APX and protection keys, are left out of the header, and Linux then resets them.

**Test:** `test_a_host_with_amx_gives_the_same_result` runs under a seccomp listener that demands 11,008 bytes, and fills that many with junk. 0.9.0 fails there with `EFAULT`.
`test_a_signal_frame_has_avx_512_where_intel_documents_it` checks the layout. **It has not run on a real CPU with AMX.**

**Failed tries and cost:** none failed. Keeping the host's size for each thread, as later Linux does, would make frames and memory differ among hosts. Each stop copies 832 more bytes twice.

That test went with [`ptrace`](../../decisions/vm/vms-without-ptrace.md), since `xsave` and `xrstor` are now given only the components that programs can use.
