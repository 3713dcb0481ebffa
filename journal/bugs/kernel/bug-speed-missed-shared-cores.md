# `cpu.speed` did not divide the time of processes that share a core

**How it showed.** A pipeline on one core did not take four times as long at a quarter of the speed.

**Cause.** A waker kept its core for 100 µs at any speed, so a slower guest changed process more often for the same work.

**Fix.** That time is divided by the speed too.

**Test.** `test_speed_divides_the_time_that_computing_takes[1]` in `tests/e2e/test_cpu.py`.

**Cost.** None measured.

**Tries at breaking:** by a tester of the fix, model-run. Speeds of 0.05, 0.25, 1 and 8 on one core. Thirty short programs, and a
pipeline of small writes, scaled within 1%. `seq | tr | sort | md5sum` took 6% longer than its share at the low speeds and 21%
longer at 8.

**Still open.** That is the error of sampling, and not of the speed. With 300,000 lines, time multiplied by speed came to 29.7 ms at 0.9, 33.7 at 1, 29.7 at 1.1, 31.3 at 4 and 34.6 at 8. With a million, the difference
lay in user time, which `sort` mostly uses. Slices end elsewhere, so the few dozen samples meet other phases. Nothing was built against it: halving the error takes four times the samples.
`test_a_short_pipeline_takes_the_same_work_at_any_speed` is an expected failure.
