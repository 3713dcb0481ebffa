# A VM's kernel spun for ever, waiting for a program that it had killed

**Showed as:** a program that filled memory through `/dev/shm` stopped the clock, and the run failed as stuck.

**Cause:** the allocator had another process killed, and retried until that one had freed its memory. It offers the CPU
on each turn, but gives it up only when a tick has ended its slice, and its own turns cost no time.

**Fix:** for all such loops, and not only this one: when the kernel has offered the CPU 100,000 times at one instant, a
tick's time passes.

**Test:** `test_a_kernel_that_waits_for_a_killed_programs_memory_lets_it_die`. **Cost:** a single call that goes over
some hundreds of megabytes may take a millisecond.

**Tries at breaking it:** the test's workload, with 40 sizes of memory on each of two kernels, never stopped the clock. In 1 of the
80 runs, files in memory left nothing for init once every program was dead, and Linux panicked; the run named the guest and kept
its files. The test rested on that not happening, so its shell holds a megabyte, which its death frees. So changed, it stops the
clock in 8 of 8 runs without the fix, and passes in 40 of 40 with it. Of 18 of stress-ng's stressors of memory, sockets, pipes and
signals, 14 ended and 4 were still moving the clock after 50 s.
