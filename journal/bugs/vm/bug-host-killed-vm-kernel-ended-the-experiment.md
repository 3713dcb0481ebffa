# A VM's kernel that the host killed ended the experiment

**Showed as:** a failed run that `resume` refused.

**Cause:** every end of a kernel counted as the guest's own.

**Fix:** the other way round. A kernel says so when it panics or is told to halt or reboot. Any other end is the host's,
and ends the worker.

**Tests:** `test_what_the_host_does_to_a_vms_processes_is_recovered_from` and
`test_a_vm_that_stops_its_own_kernel_ends_the_run_and_leaves_its_files`. **Cost:** a host that can run no VM is tried as
often as a dying worker is.

**Tries at breaking it:** 33 different signals were sent to the kernel, and each run had the calm digest. A kernel that
was killed at the run's last instant, with 400 MB to hand back, was recovered from with the same files.
