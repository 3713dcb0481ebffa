# A report without a replay

## The problem

`report` took 179 s for a run of corvid-wan that took 47. It sent every packet through every port again, on one core, for two figures: each port's longest wait, and the bits that ports sent after the run's end but within its last interval.
`trace --format hops` makes the same replay, and took 22 s for one guest's first 2.1 s.

## The report

| Option | Result |
| --- | --- |
| Divide the deepest queue by the bandwidth | 2.5% low, and wrong if a bandwidth changes or there is background traffic. Not built. |
| **Each port notes its longest wait in its samples** | Chosen. Only packets that wait pay for it. Drawn networks hold it to the replay, under several plans and through a recovery. |
| Cut the samples at the run's end | A port can run ahead of the news of an early end, so the sums would depend on the plan. Not built. |
| Replay only the last intervals, from empty queues | A standing queue would be missing, so the ports after it would seem up to ten times busier. Not built. |
| **Replay only if the packets in flight could change some port's use by 0.1%** | Chosen. The tail of the trace gives their size, which bounds the error. |

The report of corvid-wan with 1 s of load, 4.4 million packets, now takes 0.5 s and 2.3 CPU seconds on a busy machine. A run that ends under load between two multiples of 100 ms still needs the replay, and so do records of 0.14.0 and earlier.

## The hops

Half of the replay's time was a binary heap of whole packets, and a fifth was looking up routes. It now uses the engine's queue of piles, with packets that stay in a pool, and finds each packet's way beforehand, on all cores.
For one client's first 2.1 s, on a machine with a load of 90, that took 12.0 s against 28.6, with equal output. So the gain is 2.4 times, and the target of 5 is missed.

What is left is flat: the queue takes 27%, routes 21%, and cold ports most of the rest. Two designs were weighed and not built.

- A packet could pass a router of two links without queueing. That would spare about a third of corvid-wan's events, and none of corvid-dc's.
- A packet that arrived in the least possible time never waited, so its hops need no replay. But one that did wait needs all the packets around it.

We then thought that only splitting the ports among threads would meet the target. [Splitting the time](hops-in-stretches.md) was simpler.
