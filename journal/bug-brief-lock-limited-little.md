# A briefly held lock limited other cores only in part

**How it showed.** Under `cpu: modelled`, eight threads held a lock for 130 ns at a time, with a call between. They took 0.64 of the time for which it was held
if it was a mutex, and 0.44 if it was a spin lock. For holds of 570 ns, a spin lock gave 0.36.

**Found by:** a reading of the manual for limits that excuse a wrong time (model-run).

**Cause.** Beside another core a burst lasts up to 4 µs, so most holds began and ended within one, and no other thread saw them.

**Fix.** A thread that runs `pause`, or waits on a futex that holds 2, has probably found a lock taken. The guest's next 1,024 bursts then last up to 80 ns. While the lock is
wanted, they meet it again, and so stay brief. For holds of 40 to 570 ns, a spin lock now gives 0.95 to 1.09, and a mutex 1.3 to 1.8, with its calls.

**Test.** `test_brief_locks.py`.

**Cost.** Threads that contend or spin on several cores take up to 50 times as many bursts. Such digests change.

**Still open.** Bursts stay long while the cores run different processes, since each change of process takes 4 µs of real time. That case of the test is an expected failure.
A waiter that neither pauses nor sleeps in that way is not noticed. And a thread's correction is averaged over its waiting: holds that needed one were charged 0.6 to 0.75 of their time under a spin lock.
For one case with no calls, that is worse than the 1.0 that long bursts gave.
