# A VM that died in its replay stayed dead

**Showed as:** a kernel that was killed while a recovery repeated it gave a `completed` run without the rest of its
output or its files.

**Cause:** failures during a replay are ignored, since they have been recorded. The replay was checked only by what it
sent and printed, and this VM had been silent.

**Fix:** a kernel that the host ends [ends the worker](bug-host-killed-vm-kernel-ended-the-experiment.md). The check
also covers whether the VM has failed, its clock and its count of calls.

**Test:** `test_a_vm_that_is_killed_while_it_is_repeated_is_repeated_again`. **Cost:** none.

**Tries at breaking it:** a host was killed while 500 signals waited through a pause, and again just after they were
given. The replay had the same digest and files.
