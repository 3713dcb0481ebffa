# Scattered copies of up to 8 KiB were too cheap

**How it showed.** Under `cpu: modelled`, a GiB in scattered copies of 8,192 bytes took 35 ms. Copies of 8,200 bytes took 63 ms, and 92 natively.

**Found by:** a review of the fix for [fences and flushes](../machine/bug-fences-and-flushes-were-nearly-free.md), and a reading of the manual for limits that excuse a wrong time (both model-run).

**Cause.** Up to 8 KiB the C library copies in a loop, and every line of it was priced as that of an endless stream. A real prefetcher starts afresh for each copy. And the
timing of the loop ended with each copy, so it never took in a start.

**Fix.** The first 64 lines of a stream from memory take four times as long, if a sample has seen it start. [Timings of longer loops](../machine/bug-short-spells-of-misses-were-free.md) go on from one copy to the next.

| Bytes in a copy | Before, ns | Now | Native, least of a few on a busy machine |
| --- | --- | --- | --- |
| 1,024 | 53 | 68 | 120 |
| 2,048 | 94 | 145 | 131 to 283 |
| 4,096 | 151 | 331 | 443 |
| 8,192 | 266 | 487 | 698 |

**Test.** `test_scattered_copies_of_exactly_8_kib_take_about_their_native_time`. The factor of four was chosen by these native times.

**Failed tries.**

- A stream that begins with a miss waited for that miss. Copies of 1 KiB went from 40 to 130 ns, but those of 8 KiB stayed at 280.
- With that, no stride of over 128 KiB was foreseen. Copies of 8 KiB stayed at 250 ns.
- With the longer timings, one miss for each start brought them to 348 ns.

**Cost.** Modelled digests change.

**Tries at breaking:** by a tester of the fix, model-run: with this and the other new prices, `sort` is charged 38% more than in 0.4.0, which is 1.17 of its native time. The other 24 programs of `docs/accuracy.md` moved by 15% or less.
