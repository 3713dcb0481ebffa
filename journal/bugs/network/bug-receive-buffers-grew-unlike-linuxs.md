# Some paths were 20% slower than Linux's, and an incast only seemed to be off

**Showed as:** single transfers through a shallow queue were up to 31% from Linux's, and one seed of a small incast took 6,051 µs against 9,008.
Both had been put down to chance.

**Found by:** a tester of time and the network.

**Method:** we fixed the counts beforehand: 40 seeds of the incast in each kind of guest, and 16 latencies, 60 ns apart, for each of seven paths.

The incast was chance. With [jitter mended](bug-jitter-bunched-packets.md), the geometric mean of a round is 9,762 ± 120 µs against Linux's
9,674 ± 133, and no mend below changed that. One VM seed of the 40 still has a median of 6,193, so a single seed can still be far off.

The paths were partly error. These are our mean times over Linux's, for 3 MB through 20 KB at 5 Gbit/s:

| Round trip, µs | 180 | 190 | 200 | 210 | 220 | 230 | 240 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A reader that sleeps 12 µs, before | 0.99 | 1.00 | 1.00 | 1.07 | 1.13 | 1.20 | 1.05 |
| After | 0.99 | 1.00 | 1.00 | 1.07 | 1.00 | 1.04 | 1.04 |
| A reader that spins 12 µs, before | 0.99 | 1.16 | 1.04 | 1.14 | 1.14 | 1.16 | 1.07 |
| After | 0.99 | 1.16 | 1.04 | 1.14 | 1.01 | 1.01 | 1.06 |

**Cause:** a receiver times how long a window takes. Linux looks before it takes in what waited behind a hole, and we looked after. Our round trip
came out as 457 µs for 526, so the buffer grew less, and acknowledgements were held back once the window met it.

**Fix:** as on Linux. Reading its code gave two more, which are mended too: unread data does not count towards a larger buffer, and RACK's timer
waits for the last suspect.

**Test:** `test_receive_buffer_beside_linux.py`, and `Losses.TheTimerForSuspectsWaitsForTheLastOfThem`.

**Failed tries and cost:** we first blamed the unread data, which changed nothing on that path. At 190 µs the traces part where a VM answers only between
its reader's calls of 500 ns, so that the next segment is lost instead. That stays, as `test_a_single_path_on_which_half_a_microsecond_decides`.
Runs with TCP losses or slow readers may have new digests.
