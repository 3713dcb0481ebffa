# Faults on forked and shared pages were free

**How it showed.** Writes after a fork and first writes to shared memory took 0.03 ms for 256 MiB, where first writes to private
memory took 101 ms.

**Cause.** Faults were counted afterwards, in the host's page tables, and only for private pages that were new. Whether the host has
copied a forked page, or has a shared one, changes when a guest is restored or moves to a host process. So a charge by its tables
would not repeat.

**Fix.** `FaultProbes` keeps one page of each stretch read-only on the host, and the first store to it is charged for the
stretch. The list of probes is in the arena, so a restore puts the same ones in force. All three now take 101 ms.

A fixed limit of 4 MiB for a probe, meant for sparse mappings, left 8 GiB with a quarter of its faults. It now doubles each time it is reached.

**Test.** `tests/conformance/memory/faults_take_time.c`, which also runs across restores, and `tests/machine/fault_probes_test.cpp`.

**Ways not taken.** Watching every page would use up the host's mappings. Comparing pages' hashes would miss a store of the
same value.

**Cost.** Up to 1,024 `mprotect` calls at a fork, and 2,048 more host mappings for a process. It is an estimate: one store can be
charged for a whole stretch. Shared memory has since got [faults of its own](../files/bug-faults-on-mapped-files-were-nearly-free.md) instead.

**Tries at breaking it.** The probes gave one result in every variation under random forks, kills, stores and reads into probed pages, and as a process
passed 18,000 mappings. So did Redis in `BGSAVE` and PostgreSQL, with 64 MiB of memory and three kills, under `isolate` and across a host's crash.
100,000 stores at random in 8 GiB of shared memory, which could have made the doubling limit a stall, were charged 141 ms in all and at most 0.43 ms for one, in every variation.
