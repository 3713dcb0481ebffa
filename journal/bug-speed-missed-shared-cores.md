# `cpu.speed` did not divide the time of processes that share a core

**How it showed.** A pipeline on one core did not take four times as long at a quarter of the speed.

**Cause.** A waker kept its core for 100 µs at any speed, so a slower guest changed process more often for the same work.

**Fix.** That time is divided by the speed too.

**Test.** `test_speed_divides_the_time_that_computing_takes[1]` in `tests/e2e/test_cpu.py`.

**Cost.** None measured.
