# Two comparisons with Linux passed by luck

**Showed as:** `test_a_shallow_queue_before_a_reader_that_wakes_late` failed once in CI. `test_drawn_incasts` failed in one checkout, with 18% between the two kinds, although the process guests' figure had not moved.

**Found by:** CI, and a run of the tests.

**Cause:** each held one seed to a bound that chance often passes. Over 32 seeds, the incast's mean differs by 0.4% between the kinds, but by 8% from one seed to the next in either. The same seed gave VMs another figure with
another path to the program. The first test took a mean of 21 transfers, which one timeout raises by 70%. It fails on 15 of 32 seeds, in both directions. Three paths to its programs changed nothing, so we still do not
know what dealt it anew in CI.

**Fix:** the incasts take 16 seeds each, and must be within 10% with no further allowance. The other test takes 301 transfers, holds the mean of those with no timeout to 6%, and the numbers of timeouts to within nine.
That is still looser on timeouts than 10% of the whole mean, which would take about 5,000 transfers to tell from chance.

**Test:** those two.

**Failed tries and cost:** they take about four more minutes of one core.
