# Letting an idle core take a busy one's guests

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## Problem
corvid-dc keeps 32 cores a third useful, and three hot servers slow corvid-wan by half. A model with guessed costs said that
pools of four cores would gain 1.3 and 1.7 times.

## First, a replay
We logged the virtual time and the real cost of every grant for two simulated seconds, and replayed the log under other rules.
It reproduced the runs that it came from: 2.28 against 2.44 for corvid-dc, and 1.37 against 1.38 for corvid-wan with a skew of
1.2. The machine had other work, so these rows cap a grant at 300 µs.

| Slowdown in the replay | corvid-dc | skewed corvid-wan | corvid-wan |
| --- | --- | --- | --- |
| A core for each worker | 2.02 | 1.22 | 1.07 |
| Pools of 2; of 4; of 8 | 1.70; 1.54; 1.49 | 0.99; 0.93; 0.90 | 0.95; 0.92; 0.90 |
| Pools of 4, if a grant costs a quarter more away from home | 1.65 | 1.00 | 0.99 |
| Twice the lookahead | 1.58 | 1.18 | 0.95 |
| No grant dearer than 25 µs | 1.65 | 1.08 | 0.84 |

Hot servers gain less than the model said, since a site's guests are 20 µs apart: a step holds two or three grants, not a
millisecond's worth. But 1.2 to 1.3 times was worth building.

## Designs
| Design | Verdict |
| --- | --- |
| Fewer workers, each with a crew of threads for its grants | Not built. Starting guests, forks and checkpoints would have a quarter of the cores. |
| A spare thread in each worker | Not built. An idle core would have to change process to help, which costs as much as a grant. |
| Guests' memory shared between workers' processes | Not built. It would change how pages are counted and forked. |
| Four workers as threads of one process | Built: "Try pools of workers in one address space, where one that waits runs another's guests". |

In the last, every global of the machine is the thread's own. A worker posts the guests that are ready besides the one that it is
running. One that waits, and is further ahead, takes an offer and runs the guest up to the horizon. The owner then only empties
its outbox. It ran Corvid with the right digest, but only with `cpu: free` and without checkpoints.

## What it gave
Variants took turns inside one run, for 100 ms of virtual time each. These are mean slowdowns in three runs on a quiet 32-thread
machine.

| corvid-dc | Run 1 | Run 2 | Run 3 | Grants taken a second, in one pool |
| --- | --- | --- | --- | --- |
| In pools, but nothing is offered | 4.11 | 3.93 | 3.88 | |
| Everything is offered | 3.94 | 3.53 | 3.53 | 110,000 |
| Only clients, while the owner runs a server | 3.93 | 3.53 | 3.63 | 43,000 |
| Only what the owner has not got to in a few microseconds | 4.06 | 3.75 | 3.70 | 80,000 |
| Only what is due 8 µs after the owner's own | 3.95 | 3.67 | 3.59 | 29,000 |
| Offered, but never taken | 3.96 | 3.74 | 3.72 | |
| No pools, in the next run | 3.67 | 3.62 | 3.76 | |
| No pools, but grants as long as in the offers | 3.54 | 3.41 | 3.58 | |

Skewed corvid-wan went from 2.65, 1.88 and 1.96 to 2.57, 1.79 and 1.86. Start-up took 8.0 to 8.6 s in pools and 6.0 to 6.6 s without;
we put that down to four threads mapping memory under one lock. On a machine with other work, taking offers was 10% *slower*.

So taking gains about 4% over merely offering, and sharing an address space gives as much back. Pools are not in the product.

## Our wrong guess
We thought that a guest wakes so cold that it could not matter where. We did not time the taken grants alone, but the replay
needs them to be far more than a quarter dearer to match. At home a guest has its page-table entries in the TLB, its lines in the
nearer caches, and often a warm-up while its worker waited. It loses those again when it comes back.

The same log shows what a request costs. One to Redis took 10.6 µs, or 8.6 µs after a warm-up, of which our system calls were
1.2 µs. The dearest instructions are Redis's own: the hash bucket, entry, key and value, one miss after another. No placement
changes those.

## What we kept
**Longer grants.** A round ends every 3 µs in corvid-dc, so that the clock can be shown, and that cut many requests in two. A
guest that wakes now runs as far as is safe, whatever the round's end. That is the last row above: 4 to 6%, and 1 to 3% in three
later runs. Showing the clock half or a quarter as often then lost 2% and 9%.

**Sparing the hot worker.** Eight percent of the hottest worker's samples were in Linux, waking those that waited for it.

| Mean slowdowns, three runs | corvid-wan | With a skew of 1.2 |
| --- | --- | --- |
| Spin for 200 µs, and be woken after a quarter of the lookahead | 1.38, 1.20, 1.17 | 1.50, 1.52, 1.52 |
| No spin | 1.40, 1.23, 1.18 | 1.56, 1.55, 1.57 |
| Spin for 2.5 ms | 1.33, 1.22, 1.13 | 1.54, 1.54, 1.60 |
| The same, and be woken after half the lookahead | 1.31, 1.18, 1.19 | 1.42, 1.39, 1.43 |
| A core prefers the worker that last had it | 1.40, 1.20, 1.16 | 1.50, 1.50, 1.54 |
| Each metro keeps to four cores | 1.41, 1.23, 1.19 | 1.52, 1.52, 1.57 |

Without skew nothing matters, since the cores are full. With it, what counts is how often the hot worker must wake others. So
sleepers wait for half the lookahead, and it wakes only one of them, who wakes the rest. We kept the spin at 200 µs, so that
exact mix is not a row above, and we did not time the second change alone.

## What is left
Giving a hot guest a worker of its own would keep it at home. But nobody knows which is hot before the run, and a move costs
more than ten simulated seconds can win back. It would still have to keep within 20 µs of its site.
