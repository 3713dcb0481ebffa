# The host's limit on processes failed a VM's forks

**Showed as:** under `ulimit -u`, forks failed in the guest and the run completed.

**Cause:** each address space needs a host process, and the host's error was returned to the guest.

**Fix:** it ends the worker, and names the limit. The worker also waits for a dead kernel's programs itself: as orphans
they counted against the limit for long enough to stop the agent's next run.

**Test:** `test_what_the_host_does_to_a_vms_processes_is_recovered_from[limit-kernel]`. **Cost:** none.

**Tries at breaking.** The host was made to refuse a fork's process for lack of address space instead. The run recovered with
the same digest. The cause gave the host's error, though it also pointed to `ulimit -u`.
