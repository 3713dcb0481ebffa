# A VM charged its pause to the thread that was running

**Showed as:** a busy Redis beside a busy shell was paused for 500 ms, and gave no answer for 1,000 ms. A pause of an hour added 3,600 s to its CPU time.

**Found by:** a tester of guests, model-run.

**Cause:** the scheduler's clock jumped with the rest, so the running thread seemed to have had the core all through the pause. It then waited until the others had
caught up. That clock also only counted ticks, so CPU clocks moved in steps of 1 ms, and work between two ticks was nobody's.

**Fix:** the scheduler has a clock of its own, in nanoseconds, which leaves pauses out, as a hypervisor's stolen time does.

**Tests:** `test_a_pause_is_no_threads_turn_and_no_cpu_time` and `test_work_between_two_ticks_counts_as_cpu_time`.

**Failed tries and cost:** none failed. Threads that share a VM's core take other turns, so digests change. The times in the kernel's log leave pauses out too.

**Tries at breaking:** by a tester of the fix, model-run. [A run with pauses, kills and changes of `disk.writeback`](bug-vm-kernel-worked-for-free.md) kept its digest across a `resume`.
