# A VM's program got SIGSEGV at the host's limit on mappings

**Showed as:** a program with 256 MB of scattered memory, or Redis in `BGSAVE`, died in a run that completed.

**Cause:** User-mode Linux maps each run of pages into the program's host process, and killed the program when that
passed `vm.max_map_count`.

**Fix:** those mappings are treated as a cache. When the host refuses one, all are dropped. A fault on a page that the
guest's tables allow maps it again, and the guest's kernel is not entered, so no time passes and nothing is scheduled.
Any other refusal ends the worker.

**Test:** `test_a_program_may_scatter_more_pages_than_the_host_would_map`.
`test_mappings_that_the_host_drops_leave_no_trace` compares digests, with a limit on address space as the refusal.

**Cost:** real time: a program that keeps going over more pages than the limit takes a host fault for most of them.

**Tries at breaking it:** three million reads at random over 640 MB, with no system call among them, outlasted the
default `--stuck-timeout`. Most such reads are a fault, whichever mappings are kept.
See also [mappings that depended on the host](bug-vm-mappings-depended-on-the-host.md).

**Since then** [computing takes time](bug-vm-computes-for-free.md), so the clock moves during such a walk, and the kernel reports to
its worker every 100 ms of real time in which it has moved. The walk is as slow as before, about 30 s for a million reads, but is
not called stuck: `test_a_vm_that_reads_scattered_pages_at_random_is_not_called_stuck`.

**Under `cpu: free`** the clock stands still, and the walk was still called stuck. The faults cannot be avoided: the test's 80,000 pages lie apart, so each needs a mapping
of its own, and at most 65,530 can have one. Whichever are kept, 18% of its 30 million reads are faults.

So the kernel now gives a sign of life every 100 ms of real time in which it has mapped a page again. That alone would keep an endless loop from being called stuck.
So while those signs come, `--stuck-timeout` runs at a tenth of its speed. The walk is as slow as before.

**Tries at breaking:** by a tester of the fix, model-run. At first the signs stopped the timeout until the work at one instant would have taken two minutes, whatever the timeout was.
An endless walk with `--stuck-timeout 15s` was still running after four minutes, and would have for hours; 0.5.0 failed it after 15 s. The tenth took that rule's place:
`test_an_endless_walk_over_scattered_pages_is_called_stuck`. So a walk that does end needs a timeout of a tenth of its length.

`test_a_free_vm_that_reads_scattered_pages_at_random_is_not_called_stuck` used to ask that the reads take no faults, which no fix can give. It now asks what its name says.

By a tester of the tenth, model-run. It makes [the failure of an endless walk late](../cluster/bug-endless-scattered-walk-is-called-stuck-late.md). The short walk, whose bound is 100,000 stops,
took 78,829 or 78,830 in four runs on a busy machine, one of them held to a single core.
