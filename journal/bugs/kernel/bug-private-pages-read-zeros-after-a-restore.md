# Pages of a private mapping read as zeros after a restore

**Showed as.** A guest stored to a private mapping, emptied and rewrote the file, and forked. After `resume`, 4 of 64 pages were zeros, and the run completed with another digest.

**Found by:** a tester of guests' state.

**Cause.** There were two. The host drops private copies at a truncation, but they stayed in `touched`, so the fork put fault probes on them.
And a probe set its page's protection itself. That opened a page which `StoreWatch` had closed because the restored cache lacked it.

**Fix.** `StoreWatch` alone opens a watched page. Probes ask it, and it leaves a closed page closed. A truncation now discards the copies in every address space, as `MADV_DONTNEED` does, so `touched`, the probes and the host agree.

**Test.** `conformance/memory/drawn_mappings.c` draws stores, truncations, holes, forks, moves and evictions from the guest's cache, and is restored after each of its 40 steps. Linux confirms its model. Four seeds of four fail without the fix, and 24 pass with it.

**Failed tries and cost.** The first version of the test passed without the fix. Its file was so small that the first load brought in all of it, so its pages now lie 1 MiB apart.
A truncation of a mapped file visits each process that has a private mapping of it.
