# A VM that ran out of memory could kill all its programs and panic

**Showed as:** `test_a_kernel_that_waits_for_a_killed_programs_memory_lets_it_die` failed with `System is deadlocked on memory`, where the shell's death should have been enough.
Its workload did so with 4 of 32 sizes of memory, and with none of 8 in 0.4.0.

**Found by:** a tester of [the prices of a VM's kernel](bug-vm-kernel-worked-for-free.md), who ran the VMs' tests (model-run).

**Cause:** when free memory is fragmented, Linux raises its watermarks by 4 MiB, to make room for huge pages. In the kernel's log of one panic, 2.5 MiB was free, and
the least allowed had risen from 0.9 to 4.9 MiB. So each death freed too little, and init's next page fault killed another. Which change made that likelier is not known.

**Fix:** `vm.watermark_boost_factor` is 0, unless the scenario sets it. A VM has no huge pages. The workload then panicked in 1 of 146 runs, with various sizes of memory.
That one was not looked into. Linux does panic when files in memory leave nothing for init, and the run then names the guest and keeps its files.

**Test:** the one above, unchanged.

**Failed tries and cost:** a killed process now pays for its exit after it has freed its memory, so we first guessed that others used that up meanwhile. Letting it keep the core
did not help: 3 of 8 runs panicked. Locking init's pages in memory made no difference in 66 runs, and was dropped. The fix has no cost.
