# A thousand hosts that only vote

## The problem
A run on one host was 2.3 to 3.2 times slower beside 999 agents without guests than beside 39. The target is 1.2.

## What is promised, and so the limit
No worker may run 100 ms of virtual time past a silent member, with or without guests. So each must answer after the clock was last 100 ms back, and a permit cannot be
given further ahead. For the workers never to wait, a roll call must take at most half an interval, and there are then two in each.

The benchmark's interval takes 37 to 50 ms. One call costs 130 to 170 ms of CPU time, since each agent wakes with cold caches and TLBs: 60% in Linux, 11% in OpenSSL, and no hot spot of ours.
So a thousand agents on one machine need five to nine cores for the roll call alone. On real hosts only the coordinator's quarter of that is in one place.

## The options
| design | outcome |
| --- | --- |
| Call only some hosts, or give longer permits | Breaks the promise. Not built. |
| A tree of agents | As many messages and more hops, and a cut between two agents would stop the clock. Not built. |
| Datagrams without TLS | Breaks the promise that every connection is TLS, and does not pass tunnels. Not built. |
| Ask by the measured round trip | 1.75 calls an interval for 2, by arithmetic. Not built. |
| A *trunk*: one thread for each 32 hosts, which also sends for them | Kept. On eight cores the coordinator fell from 1.2 cores and 264 MB to 0.9 and 196, with the next two rows. That run was slower, on a busier machine. |
| An answer does for a heartbeat | Kept. |
| Ticks, which look at every host, come every 50 ms at a thousand | Kept. |
| Commits 1.5 ms apart for each idle voter | Kept. Agents fell from 3.6 cores to 3.0. It costs time until saved: 1.5 s for 0.8 at a thousand, and nothing up to 266. |
| Permits overtake other mail, and are given during a sketch | Kept. One run stood for 750 ms, which we put down to a sketch without proving it. |
| Ask ahead also at an interval's end, if a guest is running | Kept. Two workers on one core move the clock 50 ms at a time, so every second step asked for nothing. Its gain was lost in the noise. |
| No second `read` to find a socket empty | Dropped before a commit: the test of full sockets then renewed no keys. |

## Figures
From `benchmarks/commits.py voters 40 1000`, single runs.

| slowdown | 39 | 999 | cores of the coordinator; of agents, at 999 |
| --- | --- | --- | --- |
| 0.8.0, 32 quiet cores | 0.44 | 1.03 | 2.0; 9.2 |
| Trunks and rarer commits, the same | 0.86 | 0.99 | 1.2; 4.8 |
| 0.8.0, eight cores | 0.50, 0.37 | 1.24, 0.93 | 1.2; 3.5 |
| Trunks, eight cores of a busy machine | 0.55 | 2.16 | 0.9; 3.6 |
| With rarer commits, the same | 0.88, 1.29 | 1.47, 3.54 | 0.8, 0.6; 3.0, 2.7 |
| With all, the same | 0.95 | 2.79 | 0.6; 2.5 |

The second row is a ratio of 1.15, and we do not believe it. The small run alone ranged from 0.37 to 0.80 with 0.8.0, and from 0.38 to 1.29 since. In four alternate pairs they took 0.54 to 0.80 and 0.73 to 0.91,
with the same share spent waiting for the coordinator, so a small loss there is not ruled out. The work is halved, and the target is missed.

## With guests on every host
On 32 quiet cores an instant is saved after 0.45 s on 8 hosts and 1.41 s on 256, at slowdowns of 0.016 and 0.55. On eight cores it took 24 s at 256. There the agents' looks at their workers,
their memory and the cores took 2% of a core each, spread over many small things, and 32,640 links took 26 s to make.

## Left to try
A confirmation that rides on the next roll call, and an answer that is encoded without a stream, which is 8% of the work.
