# A VM's guest saw the host kill its programs

**Showed as:** a host process that was killed or signalled, as by the out-of-memory killer, died in the guest too, and
the run completed with another result.

**Cause:** User-mode Linux turns any surprise from a traced process into a SIGSEGV, and passes signals on whoever sent
them.

**Fix:** one function waits for programs. It passes over pauses, accepts the faults that the CPU raised, and ends the
worker for all else. The kernel's own handlers do the same. It also makes no host timer and probes no terminals, which
could fail or differ.

**Test:** `test_what_the_host_does_to_a_vms_processes_is_recovered_from`. **Cost:** one more `ptrace` call for each
fault or change of mappings.

**Tries at breaking it:** 33 different signals were sent to all of a VM's programs, and each run had the calm digest. 38
oddities of a guest's own were not taken for the host's: traps, alignment checks, bad frames, writes to the stub's
pages, single steps and `ptrace`. The test's limit on all programs passed without the fix, because it killed init, and
the panic led to a recovery. So init and the other programs are struck apart.
