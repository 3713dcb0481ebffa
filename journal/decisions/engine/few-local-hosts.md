# A few hosts on one machine

## Problem
Every one-host run recommends `--hosts 2`, for the second copy. On 2 to 6 cores that made light guests up to 100 times
slower. Guests on one router have some 20 µs of lookahead, so each packet between the hosts is several messages in a row,
and each message wakes two relays and a worker.

## Measurements
Four guests ping each other 100 times a second for 20 s, on two cores. Single runs, at high priority on a crowded machine.

| design | wall time | CPU time |
| --- | --- | --- |
| One host | 0.28 to 0.34 s | 0.2 to 0.35 s |
| Two hosts, whose workers and relays all spin | 9.6 s | 11 s |
| Nothing spins | 1.8 s | 1.9 s |
| The workers of both hosts share one memory | 0.40 s | 0.7 s |

We had blamed the spinning alone, and it is a factor of five: a relay spun although it had no core of its own, and a
worker spun on the core that the relay needed. But a message that sleeps still costs 80 µs, which leaves a factor of six.

Of six later pairs of runs, on two and on six cores, five took 1.1 to 1.5 times as long on two hosts as on one, and one 2.5 times.

## Decision
Both. On any host, the relay spins, and workers spin for another host, only if a core is left for the relay. And up to four
agents that one command has started put all their workers in one shared memory, as if they were one host's. Their
processes, disks, votes and faults stay their own, and a stopped one still stops the others. The price is that such a run
does not exercise the relay, so more local hosts than four talk as a cluster's do, and so do all agents of a cluster file.
