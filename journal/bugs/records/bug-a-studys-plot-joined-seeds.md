# A study's plot joined seeds with a line

**Found** during the work on [figures from a study](../../decisions/study/figures-from-a-study.md), and mended again once that [was taken out](../../decisions/study/features-taken-out.md).

**Showed as:** a plot against `seed` drew a line and a band from seed to seed, which suggested a trend. Seeds have no order.

**Cause:** the page drew every key alike.

**Fix:** against `seed` or `fault_seed`, it draws only dots. That costs nothing.

**Test:** `test_no_line_joins_seeds` in `tests/e2e/results/test_report.py`, which fails on 0.15.0.
