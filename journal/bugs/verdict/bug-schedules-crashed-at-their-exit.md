# The program of seeded schedules could crash after its test had passed

**Showed as:** one of several hundred runs, under load, overflowed a thread's stack after it had printed `PASSED`.

**Found by:** a run of the unit tests.

**Cause:** the limit that keeps TBB to one thread was a static object. As it was destroyed, TBB started its workers, which `strace` shows in every run. By reading, they then raced through the
program's stand-ins for the C library, whose first call is not safe on two real threads.

**Fix:** the limit is never destroyed, and `strace` shows no thread at the exit.

**Test:** none of its own.

**Failed tries and cost:** the crash did not come again in 24 runs of that test.
