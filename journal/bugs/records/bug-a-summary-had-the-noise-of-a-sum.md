# The summary had the noise of a sum, and a check that of a mean

**Showed as:** 0.1 and 0.2 had the sum 0.30000000000000004 in `summary.json`. The mean of 0.1, 0.2 and 0.3 failed a check of `at_least: 0.2`.

**Found by:** a judge of the promises and of loosened tests, a model.

**Cause:** only tables and checks used [the decimal sum](../study/bug-table-showed-the-noise-of-a-mean.md), and a mean was that sum, rounded and then divided in binary.

**Fix:** a metric has one figure, which is added and divided in decimal and rounded once. `collect` keeps a binary figure that an earlier release has shown.

**Test:** `results/test_decimal_sums.py` compares 68 figures with exact fractions.

**Failed tries and cost:** none.
