# Keeping 32 cores busy

The baseline for all timings is `4e71c4c`, the first commit that we saw do the whole job: corvid-wan at full size, on
four machines, with `verify` passing. Unless it says otherwise, a figure here is a loaded slowdown on a quiet 32-thread machine.

## Problem
The first full run cost 19 µs of CPU a packet, where the design had hoped for 5. The profile was flat: some fifty places,
each a load that missed the cache.

## What the machine can do
A pointer chase over 128 MB takes 150 ns a step, alone or on all 32 threads. From that we guessed that *overlapping* the
misses was everything, and that prefetching would halve the cost. That guess was wrong, and we measured why too late:

| threads | 100 additions | a dependent miss | an independent miss |
| --- | --- | --- | --- |
| 1 | 8.4 ns | 146 ns | 14 ns |
| 16 | 12 ns | 147 ns | 24 ns |
| 32 | 14 ns | 154 ns | 31 ns |

The threads share cores, and with all of them busy an overlapped miss is only five times cheaper than a lone one. So it is
the *number* of lines that a wake-up touches that counts, and a prefetch that is not needed is not free.

## corvid-wan: 40 sites on 32 cores

| tried | slowdown | kept |
| --- | --- | --- |
| 40 workers, placed by the host's scheduler | 1.36 to 1.63 | yes |
| 32 of them pinned, 8 floating (same runs) | 1.91 to 2.21 | no |
| 20 pinned workers of two sites each (later; 40 floating gave 1.29 to 1.54) | 1.74 to 1.83 | no |
| `SCHED_BATCH`, so that a waking worker displaces nobody | 1.29 to 1.32, from 1.35 to 1.43 | only on cores that the run owns; among strangers it was twice as slow |
| Waking a sleeper after a quarter, a half or nine tenths of the lookahead | 1.33 to 1.38; 1.35 to 1.43; 1.39 to 1.43 | a half |
| Prefetching each program's learnt working set, off against on | 1.27 to 1.44 against 1.29 to 1.54 | yes: no gain here, but 7 to 18% with 135 guests on one core |
| Huge pages for guests | 1.27 to 1.37 against 1.29 to 1.54 | no |
| Link-time optimisation and x86-64-v3 | lost in a noisy hour (1.38 to 1.73 against 1.46 to 1.91) | no |

We expected pinning to win, since a migration loses the whole L2 cache. But a pinned worker must wait for the floater on
its core while other cores idle, and with 1 ms of lookahead its whole metro then waits too.

The busiest site's worker is on a core 80% of the time, so perfect scheduling would give about 1.05. Reaching 1.0 needs
fewer lines touched for each packet. Longer grants would do it, but guests of one site are 20 µs apart, and that bounds them.

## corvid-dc: a round every 24 µs
Every stall of one worker is a stall of all, so we took a histogram of rounds and waits instead of a profile.

| tried | result |
| --- | --- |
| Showing the clock before an event as well as after, 4 or 12 times a lookahead | 2.84 to 3.26, and 2.71 to 3.09, from 3.08 to 3.86 in an earlier set of runs. We kept 8. |
| Warming the next guests' caches while waiting (`152cb93`, taken back by `fd00c98`) | 1.04 to 1.30 against 1.07 to 1.49, in eight pairs on a quarter-size run. No gain. |
| 16, 20 and 27 workers | 2.66, 2.38 and 2.50 (one run each). More workers add unevenness as fast as they shed load. |

The histogram showed each worker waiting 0.7 ms about 200 times in three seconds. We blamed the closing of intervals, which
workers could do in turn instead of together. That was a real fault, but mending it left 198 such waits. The cause was the
packet log, which each worker encoded whenever it filled. It now holds a whole interval. Redis reading `/proc/self/stat`
was another 64 to 128 µs, 6,000 times a second. With all three mended, 2.9 became 2.5.

## Windows
With a 1 ms window the planner judged a cut through a pod to be cheap, and the slowdown was 43. A window lets guests and
their own ports run ahead, but not the ports that two workers share. Cuts are now chosen as if there were no window.

## Real hosts
Giving the way onto the ring half of each path left 3 ms between metros. That first cut gains nothing beyond the 1 ms between
neighbouring sites, so it is now capped, and metros have 5 ms.

## Spinning on a crowded machine
Four hosts 20 µs apart had a slowdown of 35 to 125 at a load average of 110, against 0.6 when calm. We took the cause to be
workers and relays spinning for peers that had lost their cores, so a spin that fails now halves the next one. The gain is
unproven: two alternated pairs, on a load with longer cuts, took 1.15 and 1.56 s before and 1.15 and 1.25 s after. The
20 µs load is still slow on a busy machine. That rule later [proved harmful](waiting-for-each-other.md), and went.

## Afterwards
[A barrier, and handing cores from worker to worker](waiting-for-each-other.md), came later. The incast has [its own entry](incast.md).
