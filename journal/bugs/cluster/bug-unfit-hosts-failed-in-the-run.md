# A host that could not run a guest was found only when its workers died

**Showed as:** with an old CPU, or with VMs under `PR_SET_MDWE`, a ban on memfds or a refused `personality`, a run began and failed as "workers keep dying", with status 1.

**Found by:** a tester of the manual, and a tester of the host's settings (model-run).

**Cause:** only workers and VMs' kernels made those checks.

**Fix:** the agent makes them when it is asked for its facts, so `check` and `run` name the host, with status 2. Workers also turn off the merging of their pages by KSM, which by reading
could change prices before Linux 6.7. That has no test, since KSM is a setting of the whole machine.

**Test:** `test_only_vms_are_refused_where_memory_may_not_become_executable`, and the tests of `personality` and `vm.memfd_noexec`, which now demand status 2.

**Failed tries and cost:** none. A seccomp filter that forbids `ptrace` is still found only in the run, since a probe could be killed by it.
