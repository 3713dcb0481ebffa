# Some waits for a store to reach memory were free

**How it showed.** In nanoseconds, natively and as a guest: a store, `clwb` and `sfence` took 227 and 0.3. A non-temporal store and a locked addition took
197 and 4.5. `maskmovdqu` and `sfence` took 147 and 0.3. A program that began with 100,000 non-temporal stores and fences paid for none of them.

**Found by:** a review of the fix for [fences and flushes](../machine/bug-fences-and-flushes-were-nearly-free.md) (model-run). The last two came up while mending it.

**Cause.** The modelled core did not know `clwb`, knew non-temporal stores only by the name `movnt`, and took a locked instruction for no fence. And only samples
charged for such a wait: the loop's own price was so low that it ended before the first sample was due.

**Fix.** `clwb` is a flush that leaves its line in the caches. Masked and direct stores are non-temporal, and a locked instruction waits as `sfence` does. A block's own
price includes 80 cycles for each fence that follows such an instruction, which brings the first sample nearer.

**Test.** `test_waiting_for_a_store_to_reach_memory_takes_about_its_native_time`. All five cases failed before.

**Failed tries.** With the modelled core alone mended, the first loop of a program still took 0.3 ns a round, though later ones were right. With 512 cycles in the
block's price, `clflush; mfence` took 2.3 times its native time after a loop of bare flushes, whose large correction was still in force.

**Cost.** Digests change for programs that use these.
