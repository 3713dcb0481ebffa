# How many workers a small host gets

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## The problem
A study of corvid-wan gives each run one four-core host, where we had reckoned on a slowdown of 3.5 and got 6 to 11. On
eight such hosts, a metro took 6.7 CPU seconds a simulated second, and no host was over three quarters busy. The planner
gave a host one worker for each core, or one for each site if those did not divide among the cores.

We expected a study to lose its time to things that each seed repeats. A profile said otherwise. A run's coordinator takes
0.7 CPU seconds to start, routes and plan included, of the run's 370. Nothing spins. The loaded phase is seven tenths of a
run, and it is all cache misses: no function has over 8%, and the largest ones only prefetch.

The figures below are loaded slowdowns with `cpu: free` and no checkpoints, on four-core virtual machines. The splits were
forced by switches in a scratch build.

## One host: more workers than cores
A worker of 300 guests runs them in the order of virtual time, so 299 others come between two wake-ups of a guest. Metros
are 5 ms apart, so a worker that holds one metro can keep a core for that long, while each guest wakes ten times or more.

| workers | eight hosts, each alone: median (range) | CPU seconds in user mode, median |
| --- | --- | --- |
| 4, of two metros | 9.6 (5.4 to 13.0) | 100 |
| 8, of one metro, in turns | 6.5 (4.1 to 7.6) | 81 |
| 40, of one site, in turns | 7.7 (5.6 to 9.2) | 85 |

Half of the hosts ran the first row on fresh memory, which costs extra. On the four that did not, a metro for each worker
was 1.3 to 1.55 times as fast.

The ring's ports were at first dealt out by load, which left turns of 3 ms. The planner now also tries keeping them with
their senders, which gives 5 ms: 6.9 against 7.8 in one pair of runs.

We expected sites to be better still, since 30 guests fit in a core's own cache. But a turn is then 1 ms, so a guest
wakes only two or three times in it. Handing a core to the worker that had it most recently, to keep a metro's five
together, gave 10.5 against 9.2, and was dropped.

## With a relay: fewer workers, or many more

| sites on each host | 3 workers | 4 workers | a worker for each site |
| --- | --- | --- | --- |
| 5, on one set of eight hosts | 1.34, 1.39, 1.41 | 1.79 | 1.63 |
| 5, on another | 1.52, 1.53, 1.64 | 1.62 | 2.10 |
| 10 | 3.11 | 3.23 | 2.79 |
| 15 | 5.2 | | 3.80, 3.85, 4.32 |

We had taken five workers on four cores to be even, and three to be lopsided, since two of them get two sites. But the relay
and the network's own threads want two thirds of a core, in thousands of short bursts. Each burst stops a worker, and a
millisecond later all the others. With three workers nobody is ever stopped, and nobody sleeps for want of a core.

With a worker for each site, the slowdown was about 0.75 plus 0.22 for each site. That is the bound for list scheduling: an
even share of the work, plus most of one job. The model now says so, for hosts whose peers are on other machines.

None of these gained more than the noise of a tenth, with five workers: spinning never, or for 2.5 ms; waking a
worker after three quarters of the lookahead, not one quarter; telling other hosts every eighth of it, or every half.

## A wrong turn
The first version put the cost of cold guests into the predicted slowdown. Measured loads already include it, so the
balancer expected every other plan to be slower than it was, and stopped moving guests. It now only ranks one host's splits.

The planner now makes the best split in each row of these tables by itself. Its own plans have been timed on real hosts only for one host.
