# How the workers of one host wait for each other

## Problem
corvid-dc had a loaded slowdown of 2.35 where corvid-wan, with the same guests and packets, had 1.31. And in corvid-wan,
with 40 workers on 32 cores, a fifth of the machine idled.

## How we measured
A profile cannot say which waiting matters. So each worker logged the time stamp counter at every step, and we walked back
from the end along the *critical path*: stay with a worker until it comes out of a wait, then go to the one that it waited for.

Two runs of one build differ by a tenth, which hides most gains. So the variants took turns inside one run, for 100 ms of
virtual time each. A figure from such a run is the mean slowdown of 25 to 35 turns, on a quiet 32-thread machine.

## corvid-dc: where 2.9 seconds go

| activity | in the average worker | on the critical path |
| --- | --- | --- |
| Guests | 0.85 | 2.29 |
| Ports | 0.16 | 0.27 |
| Showing the clock, and waking sleepers | 0.08 | 0.21 |
| Reading clocks and rings | 0.26 | 0.11 |
| Closing intervals and packing segments | 0.04 | 0.05 |
| Waiting | 1.57 | 0.03 |

We had expected cache lines bouncing among 27 workers to be the cost. They are a twentieth of it. The path is nearly all
guests: in 24 µs a worker gets two packets on average, a server's request takes 10 to 30 µs, and everyone waits for
whichever worker got five. One lesson of the working-set prefetcher also stalled the run for 150 ms, so those became rarer.

| variant, all in one run | slowdown | kept |
| --- | --- | --- |
| A spin that halves each time that it fails | 3.12 | no |
| A fixed spin of 200 µs | 2.80 | yes |
| A fixed spin of 5 ms, as in the rows below | 2.74 | no: within the noise, and worse among busy loops |
| **A barrier in place of pairwise clocks** | 3.69 | no |
| Showing the clock without a fence | 2.73 | no |
| Showing it before every event | 2.75 | no |
| Waiters that stir only for a quarter of the lookahead | 2.73 | no |
| Warming the next guests' caches while waiting | 2.55 | yes |

Showing the clock 4, 8 or 16 times a lookahead gave 2.30 each time, in a later run.

**Pairwise or a barrier?** Pairwise, even though all lookaheads here are equal and short. A barrier pays for the unluckiest
worker of every slice. With pairwise clocks the others run up to 24 µs ahead of it, and its bad luck is mostly made up in the
next slice. The barrier's code is `6f25f46`, and [slice-sizing](slice-sizing.md) has more of its figures.

**Warming while waiting** had been tried and taken back, since pairs of whole runs could not show its gain. Taking turns
did: 7% here, then 2.36 to 2.30 and 3.26 to 3.09 on later builds. It is no more because a worker that is behind has no
time to spare.

**The shrinking spin** was meant for crowded machines, where its gain was never shown. On a quiet one, a single stall
made all 26 waiters fail together. They then slept through short waits, and the slowest worker spent its time waking them.

**Unpinning** a worker that waits for its core more than it runs went too. With four workers and a busy loop on each of
their cores the slowdown was 4.6 pinned and 72 with the rule. With one loop and four other cores it was 4.2 and 5.9.
These are single runs on a machine that had other work, but neither showed a gain.

## corvid-wan: more workers than cores
A woken worker took 273 µs on average to start, and one in six took over 500 µs, while cores idled. The worker that all the
others were waiting for also spent a tenth of its time waking them.

| variant, all in one run | slowdown |
| --- | --- |
| Sleep, and let Linux place the woken worker | 1.57 |
| The same, but spin while 2 or 5 cores are idle | 1.56 and 1.52 |
| **A rota: a worker that must wait hands its core to the sleeper that is furthest behind** | 1.21 |
| The rota, yielding as it spins | 1.26 |

With the rota a worker starts 38 µs after it is given a core, and 3 in 1,000 take over 500 µs. Waking a sleeper after
an eighth, a quarter, a half or three quarters of the lookahead then gave 1.08, 1.06, 1.10 and 1.17, so it is a quarter.

Our first rota only counted the workers that were awake, and let each float again once it had started. It was worse than
none: 1.71 against 1.33. Any wake-up outside the rota could put two workers on one core, and a count cannot see that.
Each core now has one holder, who stays pinned. An earlier attempt at pinning had lost too, because its eight spare workers
floated among the pinned ones.

Holding a core never decides whether a worker may run, so the rota cannot deadlock. A worker whose ring is full, or that has
queued for 100 ms, runs without one. A guest's host processes follow their worker from core to core. A VM's cannot, so a
scenario with VMs leaves the sharing to Linux.
