# A lock between processes limited nothing on several cores

**How it showed.** Four processes held one mutex for 133 ms in all, within 37 ms.

**Cause.** Bursts were cut short only beside a thread of the same process, so a lock was taken and released within one.

**Fix.** They are also cut short when both processes have shared memory that they could write to. **Under `cpu: measured` the
bug remains,** for threads too. A burst there can be ended only by a signal. One every few microseconds would cost about as
much as the code between two, and that would be measured as the program's. This was not tried.

**Test.** `tests/conformance/time/lock_between_processes.c`. `test_a_lock_limits_measured_threads` is an expected failure.

**Cost.** Such processes change host process every 2 µs of virtual time while two of them compute, so PostgreSQL on several
cores runs more slowly.
