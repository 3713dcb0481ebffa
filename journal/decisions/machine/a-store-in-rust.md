# A store in Rust that is charged too little

## Problem
Garage, a store on tokio and LMDB, was charged 2.8 s for work that took 12.7 s natively. We promise 1.7 times. `benchmarks/accuracy/garage.py` is its native twin: three nodes of one core store and fetch 1,000 objects of 64 KB, twelve at once.

**It is not mended, and no price has changed.** About half of the gap, as a factor, came from comparing two different machines. The rest has at least two causes. We built a design for each, and neither brings Garage within 1.7 times.

## The first measurements
These are the user and system seconds of all three nodes of Garage 2.2, as guests with the built-in prices. The native runs had a node with 32 cores of an AMD EPYC, whose family we did not note. The first row ran twice, and the others once.

| Cores, and requests at once | PUT natively | PUT as guests | GET natively | GET as guests | Ratio of all |
| --- | --- | --- | --- | --- | --- |
| 1, 12 | 2.58, 2.35 | 1.13, 0.85 | 0.46, 0.40 | 0.12, 0.14 | 0.39 |
| 1, 1 | 4.65, 3.72 | 1.34, 1.20 | 0.86, 0.57 | 0.11, 0.14 | 0.28 |
| 4, 12 | 3.29, 3.52 | 0.98, 1.05 | 0.61, 0.71 | 0.08, 0.13 | 0.28 |

We sampled the native nodes on a busy machine, and added up the guests' charges by their cause. The shares in percent were alike:

| | Garage's code | libc | Futexes and switches | `pwrite` | `mkdir` | Network |
| --- | --- | --- | --- | --- | --- | --- |
| Guests | 42 | 11 | 15.5 | 8.3 | 4.0 | 10 |
| Natively | 44 | 14 | 10 | 7.7 | 4.5 | 8.7 |

So everything was too cheap by about the same factor. We guessed at caches that go cold while a node waits. A slower machine fits just as well, and we had not run any other server there to tell.

## The machine comes first
The built-in prices are a Zen 5's. We ran every server on two virtual machines on Zen 3 hosts, with Linux 6.18. Nothing else ran in them, but their hosts had other tenants, and they had no counters of cache misses.

Each figure is a guest's CPU time over the native one. On machine A, a native figure is the quicker of two runs, and the profile is the quickest of three calibrations. Some of A's output was lost.
On B, each is the median of three runs, and each price is the median of nine calibrations between those runs. B's last Garage row has 300 objects. nginx had not been compared before.

| At saturation | A, built-in | A, calibrated | B, native | B, built-in | B, calibrated |
| --- | --- | --- | --- | --- | --- |
| Redis, GET | 0.66 | | 8.6 µs | 0.55 | 0.90 |
| Redis, LRANGE | 0.48 | | 84 µs | 0.36 | 0.81 |
| Redis, Lua loop | 0.46 | | 490 µs | 0.37 | 0.87 |
| Redis with TLS | 0.58 | 1.35 | 4,892 µs | 0.42 | 0.83 |
| etcd | 0.79 | | 200 µs | 0.50 | 0.79 |
| nginx | 0.47 | | 13.1 µs | 0.42 | 0.69 |
| PostgreSQL, sum | 0.38 | 1.08 | 6,356 µs | 0.33 | 0.79 |
| PostgreSQL, TPC-B | 0.40 | 0.74 | 646 µs | 0.31 | **0.49** |
| ZooKeeper, reads | 0.99 | **2.44** | 36.8 µs | 0.59 | 1.16 |
| ZooKeeper, writes | 1.42 | **3.25** | 39.9 µs | 1.02 | **2.05** |
| Garage, 1 core, 12 at once | 0.43 | 0.87 | 7.3 s | 0.32 | **0.54** |
| Garage, 4 cores, 12 at once | | | 10.7 s | 0.21 | **0.37** |
| Garage, 1 core, 1 at once | 0.25 for PUT | **0.55** for PUT | 3.6 s | 0.21 | **0.39** |

With the built-in prices, Garage on one core is no further off than PostgreSQL, which is at 0.62 and 0.88 on a Zen 5. The machine accounts for a factor of 1.7 to 2.0.
So the fault was partly the benchmark's, which compared the built-in prices with whatever machine it ran on. Both benchmarks now calibrate first.

A shared machine has no one speed. `cycle` came out at 0.39 to 0.62 ns within six minutes on B, and at 0.58 to 0.82 on A. A chain of 100,000 additions took from 34 to 57 µs on B, as it would if another tenant came and went on the core's other thread.
One of Garage's two plain runs on A took 8.6 s and the other 5.4. So a ratio here is good to about 1.4 times, and A's 0.87 proves as little as B's 0.54.

## Idle cores are not the cause at one core
On A, we kept Garage's cores from ever going idle.

| Garage, 12 at once | CPU seconds |
| --- | --- |
| A core each | 5.4, 8.6 |
| With a `SCHED_IDLE` loop on each core | 5.4, 5.3 |
| All three nodes on one core | 5.6, 5.4 |
| A core each, with its files in memory | 5.4 |

So our guess was wrong for this row. What is left of it we have not proved. It is greatest for Garage and TPC-B, which are large programs that switch often. It was greater on B, whose servers ran slower than A's although its calibrations were quicker.

## Caches do go cold, with time and not with sleep
We timed small pieces of work after a gap. These are mean microseconds on one core of B. A second core, and A, were alike in kind, but A lost two to five times as much in 4 ms.

| Work | At once | After 1 ms of spinning | After a sleep of 20 µs | Of 1 ms | Of 4 ms |
| --- | --- | --- | --- | --- | --- |
| Four system calls | 2.6 | 2.9 | 4.5 | 6.0 | 15.7 |
| Six functions of libc | 2.5 | 5.5 | 6.4 | 9.5 | 17.2 |
| Jumps through 128 KB of code | 2.6 | 9.4 | 12.5 | 17.1 | 24.5 |
| A chase through 128 KB of data | 7.7 | 13.5 | 19.7 | 26.6 | 58.0 |

A core that only spins on the clock loses much of what a sleeping one does. So the loss is probably to other tenants, and no fixed property of the machine.
Besides, each sleep itself used 23 to 37 µs of CPU time, where B's profile charges about 4.

## Two designs, both taken back
1. **Cooling** (d80fdf41). An idle core runs up a debt, at a new price for each idle millisecond, and up to 2,048 misses to memory. Its next work takes twice as long until that is paid.
   `calibrate` times a chase after a sleep of 4 ms. It gave 7.5 to 42 µs a millisecond on B, and we used the median, 27.
2. **Waking counts as use** (e0be5b58). `core_wake` was only a delay. This books it as system time too, and needs no new price. It was 18 µs on B.

| Guest over native, on B | Calibrated | With cooling | With waking counted |
| --- | --- | --- | --- |
| Garage, 1 core, 12 at once | 0.54 | 0.54 | 0.56 |
| Garage, 4 cores, 12 at once | 0.37 | 0.38 | 0.46 |
| Garage, 1 core, 1 at once | 0.39 | 0.55 | 0.43 |
| At a tenth of the load: Redis, GET | 0.42 | 0.48 | 0.91 |
| nginx | 0.38 | 0.44 | 0.79 |
| Redis, Lua loop | 0.64 | 0.80 | 0.66 |
| Redis, LRANGE | 0.54 | 0.67 | |
| Redis with TLS | 0.78 | 0.82 | |
| etcd | 0.41 | 0.48 | 0.42 |
| PostgreSQL, TPC-B | 0.39 | 0.40 | 0.41 |
| PostgreSQL, sum | 0.48 | 0.51 | |
| ZooKeeper, reads | 0.55 | 0.67 | |
| ZooKeeper, writes | 0.85 | 1.37 | |

At saturation, neither moved a server by more than 3%, except that cooling moved ZooKeeper by a fifth, up for reads and down for writes. We did not run them together, or time what they cost the simulator.

Each mends its own case: cooling the long waits, and waking the many short ones. Neither touches the row that the promise is about. Both change the CPU time of almost every guest, and cooling has no built-in value until it is measured on a Zen 5.
So we took both back. The second is two lines, and is the one to take up first. On four cores, Garage's native system time is 2.6 s more than on one. Guests' is 0.2 s more, and 1.2 s with that design.

## ZooKeeper switches too often
The same runs showed an error the other way. At saturation, ZooKeeper's six busy threads switch 0.6 to 1.5 times a request on Linux 6.18, and 6.5 to 7 times in a guest.
We follow CFS, where a thread that wakes soon preempts its waker. Linux has had EEVDF since 6.6, which lets the waker go on, so requests pass from thread to thread in batches.

Under `chrt --batch 0`, which forbids such preemption, the guest switched 0.3 times a request. Its ratios on B went from 1.16 and 2.05 to 0.82 and 1.03. So the cause is the rule of preemption, and not a price.
To mend it is to change the order of threads in every guest, which needs a release of its own.

## What else was not done
| Option | Why not |
| --- | --- |
| Raise the price of a switch | It would help Garage, with 145 switches for each PUT. But ZooKeeper is too dear already, until the scheduler is mended. |
| Charge for each cached page that is overwritten | It is a real gap, but 0.2 s of the 6. |
| Make the built-in profile a slower machine's | It would be as wrong for a Zen 5, and every result would change. |

What stands in the way is a machine with no other tenants, and with counters. The error that is left is about as large as a shared machine's own swings.
