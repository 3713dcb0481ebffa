# A VM's signal handlers were told of an earlier fault

**Showed as:** for `SIGILL` and `SIGFPE`, `si_addr` and the trap's number were those of the last page fault. A protection fault came as
`SEGV_ACCERR`, with the address of the host's last page fault, where Linux gives `SI_KERNEL` and none.

**Found by:** a tester of [a VM's translations](bug-vm-computes-for-free.md), comparing each kind of trap with Linux.

**Cause:** User-mode Linux asks the host for these only at a `SIGSEGV`, and passed on what it last had.

**Fix:** the kernel works them out from the signal and its code. At first an x87 exception was given the number of an SSE one, 19 for 16. Now it is 19
only if MXCSR has a flag that is not masked and the instruction is not of the x87.

**Tests:** `test_a_handler_is_told_of_its_own_trap`, and `signals/faults` in `test_vm_memory.py`. `test_a_vms_handler_is_told_the_number_of_an_x87_exception`
and the test after it.

**Failed tries and cost:** none.

**Tries at breaking:** by a review of the fix, model-run. About 70 probes of traps, faults and permissions were compared with Linux's signal, code,
trap number, error and addresses. Page faults agreed, though their bit for a present page was not compared, and a load from the translations does not
fault. An x87 exception had trap 19 for 16, an instruction of over 15 bytes was `SIGILL` for `SIGSEGV`, and a single step over `rdtsc` or `cpuid` trapped
one instruction late, which [has been mended](bug-vm-programs-read-the-hosts-rdrand.md).

The long instruction now gives `SIGSEGV`. By the rule above, an x87 exception that an MMX instruction raises while SSE also has an unmasked flag is
given 19, which [has been mended](bug-vm-took-mmx-for-sse.md).

**Tries at breaking:** by a tester of the fix, model-run. For the x87's number, 13 sequences of x87, SSE, AVX and integer instructions under eight settings of masks and old flags gave the
host's signal, code and trap number, with `cpu: free` and with the default.
