# A new build overwrote an idle agent's worker

**Found by:** a tester of operators' tools.

**Showed as:** after `cp -f` of another build over two spares, one crash failed the run with "no majority", since the spares now had another build.

**Cause:** an agent kept `simclock-worker` by a descriptor. Linux refuses writes to a program only while a process runs it, and an idle agent has no worker.

**Still open. This fix (139b728d) was taken back:** an agent of a cluster starts one process, `simclock-hold`, which runs that program and only waits for the agent to end. Both programs now behave alike: `cp` says that the file is busy, and `cp -f` replaces it.

A copy in memory would take 47 MB for each agent, could not be run under `vm.memfd_noexec`, and would let `cp` leave half of a new build installed. A lease needs the file's owner. Neither the hold nor a lease stops a write from another client of a network file system. The host then still says that its build has changed.

**Test:** `test_a_build_that_is_copied_over_an_idle_agent_leaves_it_its_own`.

**Cost:** one sleeping process for each agent that was not started by `--hosts`.

**Why it was taken back:** the outside check of promises counted that process as one that a command had left behind, in all 36 trials that it ran. Our own checker had said the same, and we had taught it to excuse the process. That was the wrong way round, since the promise allows only agents. The copy in memory is the next thing to try. The test is an expected failure again.
