# Going through memory paid for no bandwidth

**How it showed.** Copying 1 GiB took a guest 14 ms in pieces of 16 KiB, 4 ms in pieces of 4 MiB, and 5 ms in pieces of 128 MiB.
Natively it takes 12, 24 and 71 ms (the least of eight runs). `memchr` and `memcmp` over 128 MiB were 7 and 10 times too cheap.

**Cause.** The model's prefetcher foresaw every line of a stream, at no cost. Non-temporal stores were priced as any other, and a `rep`
string had one price at any length.

**Fix.** Non-temporal stores, and a string's bytes beyond 16 MiB, cost a quarter of a cycle a byte. Each foreseen line takes a time that
follows from the level that holds its stream, and instructions wait if they are quicker than that. `StreamModel` finds the level from how
often samples meet a stream in the same piece again. The two divisors of the profile's misses come from native reads of one byte in each
line. A copy too short for any sample is found as [a short spell](../machine/bug-short-spells-of-misses-were-free.md).

**Test.** `test_large_copies.py`, and `Pipeline.AStreamGoesAtTheSpeedOfTheCacheThatHoldsAllOfIt`.

**Tries and wrong guesses.** The tables for scattered loads could not serve, since one sample sees each page of a stream 64 times. Samples in a
row found the same piece held, and so kept a sweep of 128 MiB in the last cache; sightings within 50 µs now count as one. With tables of the
caches' true sizes, a copy of 1 MiB was 0.56 of native: random sightings hit in proportion, and a sweep hits nothing.

**Cost.** Modelled digests change. A single stream through 32 to 64 MiB is still about half its native time over its first GiB.

**Tries at breaking:** 12 random guests mixed walks, copies, generated code, clock reads, signals, forks and threads. Each gave one result with grants cut at
random, isolated, stepped and across restores. `rep` strings were left out of this fix, and are [a bug of their own](bug-strings-paid-for-no-bandwidth.md).
