# A briefly held lock limited other cores only in part

**How it showed.** Under `cpu: modelled`, eight threads held a lock for 130 ns at a time, with a call between. They took 0.64 of the time for which it was held
if it was a mutex, and 0.44 if it was a spin lock. For holds of 570 ns, a spin lock gave 0.36.

**Found by:** a reading of the manual for limits that excuse a wrong time (model-run).

**Cause.** Beside another core a burst lasts up to 4 µs, so most holds began and ended within one, and no other thread saw them.

**Fix.** A thread that runs `pause`, or waits on a futex that holds 2, has probably found a lock taken. The guest's next 1,024 bursts then last up to 80 ns. While the lock is
wanted, they meet it again, and so stay brief. For holds of 40 to 570 ns, a spin lock now gives 0.95 to 1.09, and a mutex 1.3 to 1.8, with its calls.

**Test.** `test_brief_locks.py`.

**Cost.** Threads that contend or spin on several cores take up to 50 times as many bursts. Such digests change.

**Between processes.** Bursts at first stayed long while the cores ran different processes, since each change of process takes 4 µs of real time. Now they are brief there too, but only after a waiter
has had an address of shared memory in a register. So two JVMs that contend for their own locks lose no speed. Eight processes at one spin lock take about a real second for each virtual millisecond.

**The rest of the waiting loop.** A hold that needs a correction was charged 0.7 to 1.0 of its time under a spin lock, as the waiting loop's other instructions paid a share of the debt.
Now only an eighth of them counts towards spot checks, up to 16 cycles for each `pause`. `test_work_under_a_spin_lock_gets_all_of_its_correction` went from 0.85 to over 0.95.
The first form of this bounded each part of a burst by itself. Where a clock read parts one depends on the grants, so a spinning JVM got another digest across a crash, which `test_spinning.py` caught.

**Still open.** A waiter that neither pauses nor sleeps in that way is not noticed: eight such threads take 0.4 of the held time
(`test_cores_take_as_long_as_they_hold_a_lock_that_they_await_without_pause`). Under `cpu: measured`, four threads with brief holds take 0.45 to 0.58 of the held time
(`test_a_briefly_held_lock_limits_measured_threads`). Alarms after 0.5 to 2.5 µs, and not 2 to 12, gave 3.3 to 5.5, on a busy machine and in one build with a [try at the clock read's price](../machine/bug-measured-charged-for-traps.md).
The error in timing so short a burst is larger than the burst, so that was dropped.

**Tries at breaking:** by a tester of the fix, model-run.

- It had made a spin lock with no calls worse: holds that need a correction got 0.47 to 0.91 of their time, where long bursts gave 0.85 to 0.99. The lock now changed hands often, so each thread mostly waited.
  Its samples were of the waiting, and it paid its debts for dear loops then, which held up no other.
- So `pause` now has its own price, which no correction multiplies. It does not count towards spot checks, and a sample with many is dropped. Those holds get 0.80 to 1.05.
  With a call between them they get 0.68 to 0.95, where long bursts gave 0.32 to 0.39. The test is `test_waiting_for_a_spin_lock_does_not_thin_the_correction_of_its_hold`.
- Taking `pause` out of the samples alone changed nothing. Leaving it out of the gaps between samples too made them too rare.
- Java, Go, node and lock loops on 2 to 8 cores gave one digest on one host and on three, isolated, and with a host killed.
- memcached, Go and the JVM on 2 to 8 cores served within 10% of what they did in 0.4.0. Eight threads at a spin lock take up to five times the real time.

**Tries at breaking the price of `pause`:** by a tester of it, model-run. Three threads spun for a lock and for a timer's signal, on one core and on four. Registers and flags came through each `pause`,
and a lost host changed no digest. What they were charged was not checked.

**Tries at breaking the locks between processes:** by a tester of the fix, model-run. Four processes took a spin lock and a shared mutex, read clocks as they waited, and had profiling timers, under a pause, a change of speed and a kill.
The digest was the same through restores, on three hosts, and isolated and traced. Two processes that only poll shared memory with `pause` take about six times the real time of 0.5.0, but are not called stuck.

**Waiters with no `pause`.** A thread that is stopped twice running with the same registers is waiting. When it then moves on, bursts become brief. Doing so while it still waited would have slowed every poller
that waits for long. It costs one hash for each burst that uses up its budget, on several cores only, and no sample. Eight cores took this share of the held time, with a call between holds:

| Waiting by | 130 ns hold | The same, between processes | 500 ns hold that needs a correction |
| --- | --- | --- | --- |
| `xchg` | 0.42, now 0.97 | 0.55, now 1.04 | 0.32, now 0.62 |
| A load, then `cmpxchg` | 0.42, now 0.79 | 0.53, now 0.87 | 0.29, now 0.54 |
| `xchg`, counting its rounds | 0.42 still | 0.56 still | 0.33 still |

At first the lock between processes stayed at 0.55: by the time a wait has ended, its address has left the registers. So that is noted when the wait begins.
A waiter that counts was not found, [until its code was looked at](bug-counting-waiters-were-not-seen.md). To a stop it looks like any loop with one index, and brief bursts after each of those would slow numerical code many times over.
