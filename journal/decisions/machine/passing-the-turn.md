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

## In 0.8.0: what is left
Fixed-address programs now [live in the worker](sharing-low-addresses.md), and so does [a guest's busiest process](which-process-the-worker-holds.md). What remains is a guest
whose work is spread over several. We counted PostgreSQL's passes to a thread, for 3,200 transactions of 16 clients.

| For each transaction | One core | Four cores |
| --- | --- | --- |
| From the worker, as a grant begins; each has a pass back too | 11 | 6 |
| To a backend that has been woken | 12 | 9 |
| From one running backend to another | 0 | About 65 |

Passing is a sixth of the CPU time with one core, and a quarter with four. The last row is the model's: processes that share memory run in bursts of about 2 µs, so that
they can find each other's locks taken. Longer bursts would change results. Calls that need no memory, such as `lseek` and `kill`, could be made without the turn, but are 5% of
the passes. Within a guest each process already wakes the next.

So we tried again to make a pass cheaper, in a model with 16 processes on one core of a busy machine.

| Way | µs there and back, two runs |
| --- | --- |
| What we have | 6.0, 6.0 |
| No call to wake one that has not yet slept | 5.7, 5.4 |
| That, with `SCHED_BATCH` | 7.8, 7.3 |
| That, with slices of 100 ms | 6.0, 6.0 |
| That, with a worker that yields and never sleeps | 5.8, 4.8 |
| An eventfd; a pipe | 6.6, 6.5; 5.9, 5.4 |
| Only two processes, which both yield | 3.1, 2.7 |

The last is the floor, and a yield cannot name its successor. The second is the commit "Wake a host process only if it sleeps". In four pairs of runs of PostgreSQL it took 18.1 s
in Linux against 18.3, which is within the noise, so it was reverted. Only forks inside the worker would remove the cost, and they need a displacement on every access, pushes included.
