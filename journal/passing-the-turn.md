# The turn passes by futex, and not to threads that were woken in vain

## Problem
A guest's process that cannot live in the worker has a [host process](one-address-space.md), and runs only when that
has the turn. Profiles of programs that we had not tuned for all had the same largest item, the passing of it: 33% of
the samples with 18 etcd members on a core, about 20% with HAProxy, and 16% with PostgreSQL.

Figures are CPU time on one core of a virtualised AMD EPYC, whose other cores were busy.

## etcd: looking for a design with no host process
Debian's etcd is a fixed-address executable, and a worker can hold only one. `examples/corvid/etcd.yaml` with six groups
made 411,000 context switches in 40 simulated seconds: about 300 wake-ups a second for each member, at 13 µs for the
way there and back.

All members share their code, and differ only in 180 pages of data at one address. So the worker could hold them all,
and move each one's data into place as it wakes. We built that and the other candidates as a model,
`benchmarks/machine/switching.c`: 18 guests that each touch 130 pages in a wake-up.

| Way | µs a wake-up, three runs |
| --- | --- |
| A futex, there and back (what we have) | 13.8, 13.1, 10.2 |
| An eventfd for each process | 11.8, 11.0, 9.3 |
| A pipe for each process | 9.5, 11.5, 9.6 |
| Each process wakes the next, and only the last wakes the worker | 7.7, 8.3, 6.7 |
| No process: `mremap` the data into place and out again | 33.7, 35.9, 32.2 |

We had expected `mremap` to win, and it is the worst by far. In an earlier form of the model the guests' own work took
0.4 µs, signals were 1.3 to 3.0 µs slower than the futex, and neither `SCHED_BATCH` nor dropping the futex's timeout
changed anything. Every way of waking costs about the same, so the price is mostly the change of address space.

A chain would save 4 to 6 µs of the 38 that a member's wake-up costs in all, and only in rounds where many members wake.
For that a grant would have to be split in two, and guests' processes would share memory. An eventfd would save up to
5%, and spend a descriptor on every process. We built neither.

## etcd: longer grants
We logged 147,000 passes under load. Grants were at most 32 µs long, since members share their sites, and 65% of
passes came within 64 µs of that member's last. That looked like a case for letting a guest run on while nothing else
in its worker has anything to do. But only 15% of passes followed one to the same member: all members start together,
so they tick together. That bounds the gain at 5% of the run, and we left the grants alone.

So this cost stays. The run is still five times as fast as real time, and a position-independent build avoids it.

## PostgreSQL: passes that were not needed
Counting what a thread did with the turn told another story. With 90 pgbench clients, 138,000 of 183,000 passes were to
a backend that repeated its `epoll_wait`, found nothing and slept again. Each backend watches a signalfd, and a signal
to any process wakes them all. A prefork server's `accept` does the same, so the cost grew with the square of the
processes.

Linux wakes only one. Doing so would make the cost constant, but a thread that is runnable, even in vain, decides when
a time slice ends, so every such run's digest would have changed. Instead a blocked call may leave a function that
tells, from the kernel's state alone, whether another attempt would block. Whichever process has the turn asks it.

| Run, both versions sharing a core | Before | After |
| --- | --- | --- |
| 300 processes in `accept`, 6,000 connections | 25.5 s | 0.94 s |
| `initdb`, then pgbench with 90 clients | 8.9 s | 6.5 s |
| `examples/postgresql/replica.yaml` | 5.0 s | 4.7 s |

The digests are equal. The last gain is small enough that it did not show in separate runs on a quiet machine.

The function is asked whenever the core goes to another thread, and not only when the turn would
have to pass. Otherwise any slight difference between it and the real call would make a result depend on where a
process lives.

`epoll_wait`, `accept` and reads have such a function. `poll` and `select` have none, since their lists are in the
guest's memory, and nor have waits for a file lock.
