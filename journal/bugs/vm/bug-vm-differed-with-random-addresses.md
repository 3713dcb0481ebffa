# A VM differed on every run where `personality` was refused

**Cause:** User-mode Linux adds the random gap below its heap to the guest's memory, and the failure to turn that off
was ignored.

**Fix:** the kernel checks as it boots, and the host is refused with that reason. Making it independent of the gap was
not tried: its C library has placed the heap before any of our code runs.

**Test:** `test_a_host_that_must_randomise_addresses_is_refused`. **Cost:** such a host runs no VMs.

**Tries at breaking it:** other limits of the host (`ulimit -s`, small and unlimited, and `-n`, `-i`, `-m` and `-l`)
changed neither a guest's mappings and memory nor the digest. `ulimit -d` failed the run and named memory.
