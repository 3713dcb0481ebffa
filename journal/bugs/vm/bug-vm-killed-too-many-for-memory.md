# A VM that ran out of memory could kill all its programs and panic

**Showed as:** `test_a_kernel_that_waits_for_a_killed_programs_memory_lets_it_die` failed with `System is deadlocked on memory`, where the shell's death should have been enough.
Its workload did so with 4 of 32 sizes of memory, and with none of 8 in 0.4.0.

**Found by:** a tester of [the prices of a VM's kernel](bug-vm-kernel-worked-for-free.md), who ran the VMs' tests (model-run).

**Cause:** when free memory is fragmented, Linux raises its watermarks by 4 MiB, to make room for huge pages. In the kernel's log of one panic, 2.5 MiB was free, and
the least allowed had risen from 0.9 to 4.9 MiB. So each death freed too little, and init's next page fault killed another. Which change made that likelier is not known.

**Fix:** `vm.watermark_boost_factor` is 0, unless the scenario sets it. A VM has no huge pages. The workload then panicked in 1 of 146 runs, with various sizes of memory.
That had a second cause.

**Test:** the one above, unchanged.

**Failed tries and cost:** a killed process now pays for its exit after it has freed its memory, so we first guessed that others used that up meanwhile. Letting it keep the core
did not help: 3 of 8 runs panicked. Locking init's pages in memory made no difference in 66 runs, and was dropped. The fix has no cost.

**Tries at breaking:** by a tester of the fix, model-run. 5 of 272 runs with other seeds and sizes of memory still panicked. The scenario's folder and the environment
changed nothing in one of them. But a VM loads the host's programs and its `ld.so.cache`, so another host could draw a panic for the test.

**Second cause:** the shell was killed, its `cat` used up what that freed and was killed too, and then init needed a page. In three logs about 2 MiB was still page cache.
Real Linux would have dropped that, but a VM keeps it so that the killer runs before programs thrash. The same panic could come later, as init handed back files, and lose those not yet synced.

**Second fix:** once no program is left to kill, all but 256 KiB of the page cache may be dropped. The first workload then panicked in none of 460 runs.
Linux still panics if even that leaves init nothing. The run then names the guest, and keeps the files that reached its disk.

**Second test:** `test_init_has_memory_to_hand_back_files_once_every_program_is_killed`. Over seeds and sizes of memory, its workload lost the file in 16 of 16 runs before, and in none of 100 after.

**Tries at breaking the second fix:** by a tester of it, model-run. Growing heaps, threads, full files in memory and dirty pages kept the unsynced file in 10 runs, as did the second test's
workload beside a program that may not be killed, in 4. A program that may not be killed and takes all memory still ends in Linux's own panic.
