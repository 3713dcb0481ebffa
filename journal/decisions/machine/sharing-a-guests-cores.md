# Sharing a guest's cores

## Problem

Threads took turns round robin, in slices of 50 µs, and a wake-up never took the core. A thread that let go of a lock and
took it again with no call between was only ever stopped while it held it. So a waiter starved for ever: Python threads that
share `logging` did, and MongoDB 8 never shut down. And a guest had one core, so no threaded server could be studied.

## A step leaves a debt

Guest code runs at once, up to its next call, and only then do we know what it cost. We first meant to keep stretches short
enough that a wake-up never waited long. Instead the cost becomes a debt of the thread, which it pays by holding a core. It
can lose the core at any nanosecond and pay the rest later, so preemption is exact under all three models, whatever the
length of a stretch. Several cores are then only several threads paying at once.

Work that the kernel does in a call or for a packet is not a debt, and cannot be interrupted. Otherwise a woken thread could
start before its waker had paid for the message that woke it.

The rules are CFS's, with one queue for all cores. Per-core queues would need Linux's load balancer, whose mistakes nobody
asked us to repeat. One queue needs a thing that CFS does not: a thread's runtime is clamped from above too, or one that had
had a core to itself would starve when another was pinned beside it.

## Three ways to starve that fairness did not cure

A simulator has no noise, so an unlucky order repeats for ever.

| Case | Cure |
| --- | --- |
| Under `free`, a spinner that is set aside uses no time, so the thread that it wakes never has the lead to preempt it. | Being found in a spin costs a slice of virtual runtime. |
| Under `free` on several cores, a spinner was woken as another thread entered `futex`, and had retaken the lock before that call took effect. This one hung in a trial. | Spinners are woken as a call takes effect. |
| On several cores a stretch of "unlock, work, lock, call" runs at once, so the lock never looks free. | A stretch is cut where a woken thread starts, and that start has a seeded spread. |

## How long a turn is

We began with Linux's times for every model. Real CPU seconds on one core, two or three runs each, on a busy machine:

| Under `free` | Round robin | Linux's times | With batches | And short turns |
| --- | --- | --- | --- | --- |
| `dd bs=512` into `cat`, for each 500,000 blocks | 0.25 | 4 to 11 (not pinned) | 0.27 | 0.33 |
| Java, filling tree maps with a call between | 1.7 to 2.0 | | 4.3 | 1.0 |

- **Batches.** Many writes woke `cat` and gave it the core, as on Linux. But for us that is a change of host process.
  Now a thread that wakes another process may finish 100 µs first. That brings starvation back for locks between processes,
  so every 32nd such wake-up is prompt.
- **Short turns.** Under `free` a 3 ms slice is 6,000 calls, so the JVM's compiler hardly ran and the program stayed in the
  interpreter. With a period of 100 µs it is faster than before, since the compiler now also preempts when it is woken.

## Skew between cores

A stretch shows its writes early to other cores. Cutting it at a seeded 0 to 4 µs while a sibling runs costs real time:
memcached took 9.3 µs of real time for each request on one core, and 9.6 on eight, so not much. Between processes the cut
stays at 50 µs, because each change is a change of host process. PostgreSQL's read-only transactions took 50 µs of real time
on one core and 107 on four.

## Clock reads

At first every read under `modelled` stopped the thread, so that a stop at the horizon could not differ from any other. That
took 140 ns of real time a read. Now the vDSO adds the work so far itself, in 15 ns, and a Redis pair takes 11% less.
What had to be made the same with a stop and without: the budget, the rounding (one fraction, carried in the clock page), the
count of stretches with no call, and the moments at which pages are counted. While an observer watches, reads still stop.

## Floods

Work for packets pushes back a core's thread. With no bound, a flood of datagrams would stall a guest for as long again after
it had ended. Holding packets in a ring, as Linux does, would delay their arrival past the instant that the records promise.
So after 2 ms of interrupts on end we stop charging for them until the threads have had 2 ms. A flooded thread gets 50% of its
core, as beside `ksoftirqd`.

## What stays of the old counting

Under `modelled`, nothing goes back to a checkpoint, takes single steps or has a slow clock read. We had hoped to drop those
for `free` too, by always running it from translations and ignoring the count. Real CPU seconds, from two or three runs:

| | `free`, natively | From translations |
| --- | --- | --- |
| A Redis pair | 0.92 | 1.30 |
| Python, computing | 0.23 | 0.47 |
| The JVM, compiling and running a class | 1.03 | 1.80 |
| PostgreSQL's `initdb` | 1.15 | 1.50 |

The second column includes sampling, which `free` would not need, but it is far from the tenth that `free` may lose. The
reasons in [counting-instructions](counting-instructions.md) still rule out any other repeatable stop in code that was not
counted from its start. So going back to a checkpoint stays, for `free` alone. The slow seventh read of
[timing-free-work](../kernel/timing-free-work.md) went: a program that times its computing should use the default.
