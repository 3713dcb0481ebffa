# Taking chores off a data centre's critical path

## Problem
corvid-dc had a loaded slowdown of 2.4, although its average worker was busy for only 0.8. With 24 µs of lookahead, whatever takes one worker much longer than
that stops all 27. We logged every step of virtual seconds 5 to 5.8 at full size, on 32 quiet threads and without link-time optimisation, and walked back along the critical path.

| Seconds for each simulated second | On the path | In all workers |
| --- | --- | --- |
| Programs' requests | 0.75 | 8.5 |
| Their calls, packets, timers and prefetches | 0.38 | 5.4 |
| Clocks, rings and warming up | 0.34 | 15.9, mostly of those that are ahead |
| Redis's timer, of 95 µs | 0.22 | 0.57 |
| Beginning and ending grants, 3.9 for each packet | 0.17 | 2.4 |
| Ports | 0.16 | 2.7 |
| **Steps with a page fault:** 53,000, where a run without checkpoints had 5,400 | 0.13 | 0.65 |
| **Counts of pages:** 800, of 164 µs | 0.11 | 0.13 |
| Stalls and preemption | 0.09 | 0.38 |
| Records and translating | 0.06 | 0.69 |

A chore that workers do one after another costs nearly its whole CPU time. The same chore done side by side costs a 27th of that.

## What was kept
Both gains are from replaying the log without those steps, so they are upper bounds. Whole runs differed by too much to confirm them: on a machine with other tenants,
six runs with both changes had 2.90 to 4.65, and none without them ran there.

| Change | Replay, from 2.31 |
| --- | --- |
| A heap's written pages are protected again only once they come to 2 MiB (5ac41294). Until then each checkpoint hashes them, which all workers do at once. | 2.20 |
| A process that mostly waits is counted at the next multiple of 134 ms, as are those of all other guests (62ff1f00). Digests change. | 2.22 |
| Both | 2.11 |

Over half of the counts fell due by CPU time, and the rest answered Redis's questions about its size. Our first grid was finer for a process that had been counted lately,
which left a third of a frequent asker's counts off it. A process with a limit on memory, or one that gets busy, is still counted at once.

## What failed
These took turns of 1 ms in one run of a quarter of corvid-dc on seven workers. They are means without the slowest tenth, ±0.03.

| Variant | Slowdown |
| --- | --- |
| Unchanged | 2.08 |
| A waiting worker also fetches what the program keeps for the connection; the hot translated code | 2.08; 2.14 |
| It fetches nothing; all but the program's working set | 2.18; 2.25 |
| It reads only the hindmost clock between fetches; and stirs only for its next event | 2.11; 2.15 |
| A round's end leaps to the next event, so that the clock is shown once | 2.07 |

We had guessed that a request's 8 µs were mostly misses of data that a waiting worker could take. But no instruction has 1% of the samples, and the thousand dearest have 59%.

These were only replayed, from 2.31.

| Design | Replay | Why not |
| --- | --- | --- |
| The kernel's 1.8 µs as lookahead; earliest outputs at honest prices | 2.25; 2.27 | Too little for a new protocol. Perfect foresight gives 2.05. |
| A woken guest takes no packets for 50 µs, and runs past the horizon | 2.26 | It is a new model. Under the present one no such step is safe. |
| Fewer grants, since a woken guest runs up to the horizon | 2.49 | The others hear of its progress later. |
| Pods balanced by their load on 27 workers; on 32 | 2.25; 2.15 | The loads are not known at the start, and the agents need up to five cores after each checkpoint. |

## The mesh
Most of a calm Redis Cluster's path is its nodes' timers, each of which touches about 3,400 cache lines among 200 nodes. So we noted those lines for each guest, and had the waiting worker
fetch them ("Fetch the lines of a guest's timer while its worker waits", and its revert). In turns, the median slowdown of the calm phase fell from 0.80 to 0.69, though the mean did not.
Whole runs of 30 virtual seconds at 250 nodes took over 60, 52.8 and 33.7 s with it, and 36.9, 37.8 and 50.5 s without. So no gain was shown, and it went.

**The runs that did not end are Redis's doing.** On seed 951 the one node that all the others had been told to meet never called the cluster whole, and the watcher was asking it when it lost power.
That node is late on Linux too: in five native clusters of 120 it took 11, 15, 17, 25 and over 30 s, always after all the rest. With 120 nodes, 0.6.0 and 0.8.0 both missed a kill at 24 s on that seed.
On seed 953 three replicas lost their elections at 76 s, as votes for their epochs had gone to others. Redis tries again only every 60 s, so a second loss outlasts the scenario's 180 s. We followed that run only to 116 s.

## Plans
**An idle run.** Among 100 gossiping guests, handing over from one worker to the next takes 1.2 to 2 µs, which is a few cache misses, and an event takes 4 µs on one core. So a wide plan cannot
be made as fast, and must be left. Starting narrow would meet the bound of 1.15 only by waiting about 2 s before widening, which would make Corvid's `small.yaml` three times as slow. Runs of a second or two still miss it:
on eight quiet cores, four took 1.25 to 1.86 times as long as with `--cores 1`. Having the balancer discount their work ("Discount the work of workers that mostly keep step", and its revert) gave 1.33 to 2.41.

**A hot site** is still not split. Its parts would be about 11 µs apart, and which site is hot shows only in the run. The balancer prices a move at 3 s or more, and skewed corvid-wan loses about 2 s in all to its hot sites.
