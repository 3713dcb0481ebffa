# A loop whose data grew again was charged late

**How it showed.** One loop made a million dependent look-ups in each of 512 MiB, 16 KiB, 256 MiB and 1 MiB, in turn. Each time that it
came back to 512 MiB, its first 100,000 cost 0.4 ms and not 17. That was the same on every run, and in 0.4.0.

**Found by:** a tester of [the fix for new data](bug-cache-model-misprices-new-and-scattered-data.md) (model-run).

**Cause.** The spell in 16 KiB made the thread's correction low, so that the loop still counted as [dear](bug-short-spells-of-misses-were-free.md) in 1 MiB. New work gets a sample after 30 µs, but
none is taken in a dear loop. It had to wait for its next timing, up to 1.3 ms later at the old price.

**Fix.** What that sample would have cost pays for timing the loop at once. A change with no call near it is still seen only by the next timing, as any other is by the next sample.

**Test.** `tests/e2e/test_growing_data.py`.

**Failed tries.** Only making the timing due mended two cases of three: regular timings use nearly all that timings earn. Asking for one wherever a sample was refused did no better.

**Cost.** No more instructions are timed than the samples' ration allows. Modelled digests change.

**Tries at breaking:** by a tester of the fix, model-run. Its test passed 21 times on a busy machine, and Java, Go and PostgreSQL kept their digests through restores. No other loop's price was checked.
