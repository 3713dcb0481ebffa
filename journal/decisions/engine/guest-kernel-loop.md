# The guest's kernel is a loop with no stack

## Problem

A grant can end at any instant, a guest's next step may belong to another host process, and a checkpoint copies the
kernel as bytes. None of the three may show to the guest.

## Decision

The kernel keeps no stack between steps. A thread is a record with a next step (run, attempt a call, load, exit), and
`GuestLoop` takes whichever is due first of the scenario's actions, packets, timers and the core. A handler that must
wait returns, and is called again from the top.

We did not build the usual alternative, a kernel stack for each thread. A suspended stack holds spilled registers that
may point anywhere, so we could not have checked that an arena points only into itself.

What retrying costs:

- A handler must know on a second attempt what the first did. Four fields of `CallState` were enough for all but futexes
  and sleeps, which keep a queue entry and a target in the thread.
- A waker cannot leave it to the sleeper to look again where Linux does the sleeper's work for it. A priority-inheritance
  lock is handed over, and a System V semaphore operation carried out, by the waker.

And what it gives: a call that a stop signal interrupts needs no `restart_syscall`. Its deadline is still there.

A call takes effect at the end of its 500 ns, not the start. Packets and timers inside those 500 ns come first, each
at its own instant, so it does not matter whether they were known when the call was entered.

## How we know that cuts do not show

`run-guests --variations` repeats a run with grants of random length (1 ns to 0.5 ms), in a separate host process, with
rewriting off, and across three restores, and compares a hash. Every conformance program runs that way.

Those programs, Redis, bash, Python, node, Go and the JVM all gave one hash the first time, and we took the matter for
closed. It was not. `threads/everything_at_once.c` has ten threads in two processes take timer signals while they spin on
the clock, and folds every register of every signal frame into its output. With two of its first three seeds the
hash differed. The vDSO compares the time with the grant's limit just before it stops, and the flags from that
comparison were in the frame of a signal that came at that stop. So a guest could see whether a timer or the horizon
had stopped it. The vDSO now resets the flags, and 24 seeds of 24 agree (at 400 rounds a thread; the first three had 1,500).

## The time slice

A woken thread does not take the core from a running one, so the slice is how late it can be. A short slice costs real
time when two busy processes take turns, since that is a switch of host process.

Lateness is of 200 sleeps of 20 µs to 1 ms, beside a process that calls `getppid` without end. Wall time is for two such
processes until one has made a million calls, pinned to one core, three runs.

| Slice | Mean lateness | Worst | Wall time |
| --- | --- | --- | --- |
| 5 µs | 0.5 µs | 0.5 µs | 0.81 to 1.02 s |
| 50 µs | 1.1 µs | 31 µs | 0.30 to 0.36 s |
| 500 µs | 117 µs | 481 µs | 0.30 s |
| 3 ms, as on Linux | 2.5 ms | 3.0 ms | 0.30 s |

50 µs has nearly all of the speed. The mean is so low because a thread that has run alone for a slice gives way at once,
which is much like Linux's preemption on waking.

## Threads that spin on memory

Finding a thread in a loop that changes nothing takes real time, so it matters how often we run it again. The test
spins until an alarm 0.5 s later.

| After a spin, the thread rests | Wall time, three runs |
| --- | --- |
| One slice | 1.71 to 1.88 s |
| 1 µs, doubling while its registers stay the same | 0.01 to 0.02 s |

A rest ends early when another thread makes a call or a signal comes. We first thought that enough. But a thread that
sets a flag and goes straight into a spin of its own makes no call, and its partner woke at 33 ms instead of 20. Reaching
a new spin now wakes the others too. Rests count as CPU time while the core is idle, or a loop that waits for `SIGPROF`
would never end.

We considered making clock reads dearer in a long loop, to end it sooner. We left them at 25 ns, which users can do sums
with: Python spins through 100 ms in 0.7 s.
