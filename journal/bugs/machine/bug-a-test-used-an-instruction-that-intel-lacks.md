# A test used an instruction that Intel's CPUs lack

**Showed as:** on an Intel Xeon with AVX-512 and no AMX, four of 5,920 tests failed, all of `test_no_kind_of_store_reaches_another_guest_or_the_worker`, with `SIGILL`.

**Found by:** the first run of the whole suite on that CPU.

**Cause:** the test's program ran `clzero`, which only AMD has. The signal was right.

**Fix:** it is built with those of `clzero`, `movdiri` and `movdir64b` that the host has.

**Test:** that one.

**Failed tries and cost:** the program first asked `cpuid`, and so skipped all three on every host: a guest is not told of them.
