# Fences and flushes were nearly free

**How it showed.** In nanoseconds, natively and as a guest: `mfence` took 22 and 3.5. A store, `clflush` and `mfence` took 342 and 3.5.
A non-temporal store with `sfence` took 133 and 0.6, and `rdrand` 35 and 0.2.

**Found by:** a check of the promises, for `clflush` and `mfence`, and a tester of the prices for the others.

**Cause.** The modelled core took `clflush` for a load, and no fence waited for anything.

**Fix.** It remembers the last lines that were flushed. A flush takes half of `memory_miss`, or all of it for a dirty line, and the line's next
use is a miss. Fences wait for those and for non-temporal stores. `mfence` and `rdrand` have prices of their own.

**Test.** `test_fences_and_flushes_take_about_their_native_times`.

**Not taken.** A flat price would not do: flushes of different lines with no fence overlap, and take under 1 ns each.

**Cost.** Digests change for programs that use these. One flush that is timed by itself shows its loop's average.

**Tries at breaking:** by a review of the fix, model-run. Fences after stores, and non-temporal stores over whole pages, were within 1.7 times of a
busy host's times, in a process guest and in a VM. Storing to and flushing a whole page was 2.3 times too quick. Two relatives were still nearly free, and [were mended later](../kernel/bug-waits-for-memory-were-free.md):
a store with `clwb` and `sfence` (under 1 ns for 227), and a non-temporal store before a locked instruction (4 ns for 197).
