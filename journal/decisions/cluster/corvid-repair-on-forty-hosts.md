# corvid-repair on forty hosts

## The question

Written before the cluster was started. **Does corvid-repair at full size run on 40 real hosts of four cores, through a destroyed host, with the records that one machine gives, and at what slowdown?**
One machine cannot answer it: it has no real round trips, and 40 agents there share one disk and one clock. The size is the one that the target names.

[Eight such hosts](../engine/the-missing-time.md) took 5.5 ms for each lookahead of 22 µs while a store was busy. At that pace the whole run would take seven hours, so we will give the cluster back as soon as its pace shows that it cannot end,
and compare the part that it ran with the same part on one machine.

## The answer

**It runs and stays exact, but it cannot end on such hosts.** We ran 0.15.0 for 1,033 s, until 10.2 virtual seconds, when all 600 OSDs had started. We destroyed a host at 9.24 s. Its 23 guests were repeated, and the clock stood still for 8.6 s, of which 5 were the timeout.
`simclock diff` found the records of those 10.1 s equal to the ones from a run on one machine, and the audit passed. No object had been written yet.

| | The monitor alone | OSDs make their stores | OSDs join | The whole |
| --- | --- | --- | --- | --- |
| Virtual s | 9.2 | 0.9 | 0.1 | 10.2 |
| Wall s | 625 | 247 | 160 | 1,033 |
| Slowdown | 68 | 274 | 1,380 | 101 |
| The same on one machine, beside other work | 12 | 36 | 35 | |
| The limit: workers' work over all cores, s | 15.3 | 5.0 | 0.8 | 21.0 |
| Half of the workers done, s | 16.7 | 6.2 | 1.3 | 23.9 |
| 90% done, s | 35.5 | 10.7 | 2.3 | 46.8 |
| The last done, s | 87.9 | 17.1 | 4.4 | 104.2 |
| Workers: computing | 2% | 2% | 0% | 2% |
| Workers: waiting for other hosts | 94% | 91% | 83% | 91% |
| Cores stolen by the hypervisor | 8% | 11% | 12% | 9% |

The hosts' least round trip was 1.8 ms, so the target's floor is 45. Our busy pace of 1,380 is 28 ms for each lookahead, and misses the target twentyfold.

## What stands in the way

**The hosts themselves cannot keep step faster than 13 ms.** With simclock stopped, a bare Python loop on the 39 hosts sent one UDP packet from each to all, and waited for all. 600 such steps took 13.0 ms on average, and 12.0 at the median.
That is a slowdown of 650, and we were at 2.1 times it. The hypervisor took a fifth or more of the cores of five hosts, and 55% of one in a sample during the run, while the others were three quarters idle. Every step waits for the worst of 39.

So a floor from the round trip alone is too kind to shared virtual machines. The whole run needs about 5 million steps, which is 18 hours at the bare loop's pace. It needs hosts with cores of their own, or the few hosts that `auto` would choose.

**The balancer made it worse.** It moved guests three times while only the monitor was busy. Guests that waited for `after` looked weightless, so it put up to 697 of the 1,286 on one host of 16 GB, and none on four others.

The cluster took 53 core-hours.
