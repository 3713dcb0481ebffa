# `rdtsc` with a prefix was a `SIGSEGV` in a VM

**Showed as:** `48 0f 31` killed a VM's program, under either CPU model. Linux runs it.

**Found by:** a tester of [a VM's translations](bug-vm-computes-for-free.md).

**Cause:** the kernel knew the instructions that it answers only by their exact bytes.

**Fix:** it passes over the prefixes that a CPU ignores.

**Test:** `test_a_prefix_does_not_hide_an_instruction_that_the_kernel_answers`.

**Failed tries and cost:** none.

**Tries at breaking:** by a tester, model-run. `rdtsc`, `rdtscp` and `cpuid` with eleven runs of prefixes, `lock` among them, ran or faulted as they
do natively, also at a page's edge. Only their signals were compared. But under `modelled`,
[one of over 15 bytes raises the wrong signal](../machine/bug-overlong-instruction-raises-sigill.md).
