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
