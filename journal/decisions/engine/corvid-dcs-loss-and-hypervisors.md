# Looking for corvid-dc's loss, and telling a hypervisor from a stranger

## Problem
corvid-dc's loaded slowdown was [6 to 12% worse](idle-cores.md#corvid-dc-without-hand-overs) than in 0.15.0, and its `verify` was 18% slower than in 0.13.0. **The first is not won back, and its cause is not shown.** The second is won back.

All figures are from shared virtual machines with 32 threads of an AMD EPYC, with `--hosts 2 --placement auto`, and the builds took turns. A figure in brackets is the core-seconds for which the hypervisor kept the machine waiting.

## Is the loss there?
| Loaded slowdown | 0.15.0 | 6fc382a4 |
| --- | --- | --- |
| Four seconds of load, on a quiet machine | 3.25, 3.47, 3.29 | 3.38, 3.24, 3.05 |
| The same without encoding in spare time, hand-overs or shunning | | 3.17, 3.45, 3.32 |
| All ten seconds, on a disturbed machine | 3.89 (16), 3.77 (13), 4.09 (19), 3.34 (7) | 6.26 (68), 4.05 (34), 4.33 (32), 3.33 (1) |

The newer build's brackets also cover two other runs, so it had 2.2 to 2.6 times as long to gather them.

On the quiet machine we saw no loss. The workers' own work was equal too: 12.8 to 14.5 core-seconds in the guests' kernel for each simulated second in 0.15.0, and 11.8 to 12.8 now. So further cards and aimed faults cost nothing that shows.
On the disturbed one, the part that grew most was keeping step, from 0.4 s to as much as 1.3 s for each simulated second.

## Switching within a run
Whole runs differ by a tenth, so all workers also changed variant together every 20 or 2 ms of virtual time, by a drawn schedule. These are the ratios of the slots' medians, one for each run. The switches were not kept.

| Variant | Slowdown against the default |
| --- | --- |
| No encoding in spare time | 0.98, 0.99, 0.99, 0.99, 1.00, 0.99, 0.99. The method flatters this, since the work moves to another slot. |
| No hand-overs | 1.00, 0.98, 0.99 |
| No shunning, and yielding as in 0.15.0, on the quiet machine | 1.01, 0.99, 1.00 |
| A promise to be quiet only if it is 3 times as long; 30 times | 1.00, 0.98, 0.99; 1.04, 0.94, 0.97, 1.00 |
| Six `pause` instructions in each spin, to spare the core's other thread | 1.00, 0.98, 1.03, 0.99 |
| Showing the clock half as often | 1.01, 0.98, 1.02, 1.02 |

None gains more than the method's error.

## Shunning only for strangers
A worker took any delay of over 1 ms for a stranger, and its core was then shunned for up to 2 s. corvid-dc has as many seats as workers, so one shunned seat makes them take turns. We guessed that a hypervisor's stalls set that off.
Now a delayed worker asks Linux how long it was really queued, as the agent already did, and only that part shuns a core or ends its spinning (e82dd67d). The question costs nothing unless a millisecond has been lost.

We imitated a hypervisor by stopping a drawn worker with SIGSTOP. That does not delay the waking of a halted core, as a real one does.

| corvid-dc, loaded slowdown | Before | After |
| --- | --- | --- |
| Stops of 2 ms, about 45 a second | 4.11, 3.86, 3.72 | 3.92, 3.95, 3.71 |
| Stops of 8 ms, about 11 a second | 4.66, 4.28, 4.14 | 4.18, 4.41, 3.93 |
| Beside eight busy loops | 9.81, 9.36, 9.90 | 8.59, 8.83, 9.47 |

**So our guess is not confirmed.** The change stays, since it was no worse in any row, and 4 to 12% better beside strangers. The digests of the first and last rows were compared, and were equal.

## `verify`
It takes a quarter of a second, and the new program was as quick on 0.15.0's records as that release's own, so the records' shape was not to blame. We did not find what had changed since 0.13.0.

A profile showed that parsing the 768,000 numbers of `network.json` into a tree took about as long as reading all the tapes. Preparing the shortest paths beside the tapes (10e791a8) therefore gained nothing alone.
With the links read straight into a vector too (2b20cf34), short runs of corvid-dc are audited in 0.13 to 0.18 s, where they took 0.21 to 0.28. A whole run gains less, as its tapes then take longest.

## corvid-ceph's width
These are single runs on the disturbed machine, with 1.0, 1.5 and 2.2 workers for the root of the guests. They took 48.5 s, 47.2 and 49.2 s, and 45.8 s, with 328, 452 and 500, and 570 CPU seconds. So 1.5 stays.

## Against 0.13.0
This is f95ca999, with `benchmarks/run --only wan dc ceph hello --repeats 1` on seeds 1601 to 1603.

| | 0.13.0 | f95ca999 |
| --- | --- | --- |
| corvid-wan, loaded slowdown | 1.66 (2), 1.64 (4), 1.52 (0) | 3.44 (294), 1.68 (2), 1.67 (2) |
| corvid-dc, loaded slowdown | 3.18 (0), 3.65 (6), 3.12 (0) | 5.25 (32), 3.79 (2), 3.54 (3) |
| corvid-ceph, s | 57.1, 56.0, 52.7 | 50.7, 40.3, 37.0 |
| `verify` of corvid-wan, million packets a second | 143, 114, 120 | 107, 101, 118 |
| `verify` of corvid-dc | 85, 88, 85 | 71, 90, 98 |

In the two calmer rounds corvid-dc is still 4 and 13% slower, and corvid-wan 2 and 10%.

## What stands in the way
Of corvid-dc's 3.3 s for each simulated second, the worker that all wait for spends 1.3 in programs, 1.1 in their kernel and 0.45 on packets. Keeping step is 0.2, and checkpoints, translating and records are 0.2 together.
So without any of those last four it would be only 1.14 times as fast. In a small corvid-repair on one worker, no function of ours had over 2.5% of the samples.

corvid-wan has one larger item. With `--checkpoint-every 1h` its slowdown was 1.50, 1.49 and 1.39, so checkpoints cost 13 and 20% in the calmer rounds, where they cost 7 to 13% in 0.9.0. We have not looked into why.
