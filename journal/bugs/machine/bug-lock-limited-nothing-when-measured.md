# A lock limited nothing under `cpu: measured`

**How it showed.** Four threads on four cores held one mutex for 104 ms in all, within 29 ms.

**Cause.** A burst ran until its next call, so a lock was taken and released within one.

**Fix.** While another core may want the same lock, an alarm ends the burst after 2 to 12 µs. The thread is charged only for the time
from its start to the ring. With holds of 25 or 60 µs the threads take as long as they hold the lock, and threads with no lock are charged
within 3% of what one alone is. **Shorter holds are open:** at 6 µs the threads take 0.8 of that time, and at 1.5 µs 0.4.

**Test.** `tests/e2e/test_measured_locks.py`. `test_a_briefly_held_lock_limits_measured_threads` is an expected failure.

**Tries and wrong guesses.** The first try charged the alarm's whole length, and so 1.9 times too much: on a virtualised host, setting
it takes 7 µs, and its signal 21. Bursts of 4 to 28 µs left holds of 6 µs at 0.45. An alarm aimed within 1 µs of the burst's start, to meet holds
of 1 µs, made four threads take 3 to 9 times as long as the holds: it is less exact than such a burst is long. That was taken out.

**Cost.** On that host, a measured guest that computed on four cores used three times the real CPU time.
