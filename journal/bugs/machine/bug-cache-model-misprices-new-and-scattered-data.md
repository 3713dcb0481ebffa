# Cache misses were free at first, and a few scattered lines were priced as memory

**How it showed.** Random look-ups in 512 MiB took 18 ns at first and 165 ns later. A walk over 2,000 lines that lay 70 KB
apart took 139 ns a step, and 7 natively.

**Cause.** Nothing was a miss until samples had filled the model, and its outer levels knew only pages and spans of 64 KiB.

**Fix.** Chao's estimator, from how many pieces have been seen once and twice, tells early that data will not fit. A table of
4,096 lines keeps those that come again in the last cache.

**Test.** `tests/machine/cache_model_test.cpp`.

**Cost.** 8 KB for each thread that computes. The scattered walk costs 13 ns a step, which is still twice too much.

**Tries at breaking:** by a tester of the fix, model-run. Dependent look-ups in 512 MiB cost 161 to 167 ns from the first 20,000
on. [Data that grows again can be charged late](bug-data-that-grows-again-is-charged-late.md). Just after it shrinks, the first
20,000 cost about 50 ns and not 2 to 4. Walks over 500 to 8,000 scattered lines cost 3 ns a step, against 5 to 10 natively on a
busy machine.
