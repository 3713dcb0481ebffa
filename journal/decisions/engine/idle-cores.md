# Idle workers' cores, and what stands in the way of faster steps

## Problem
0.15.0 took 890 CPU seconds for corvid-ceph, where 0.13.0 took 326, since 28 workers spun for the work of two or three. [Letting them sleep](dealing-guests.md) had made the mesh a third slower.
And beside a dozen compilers, the loading of corvid-repair went from a slowdown of 50 to 400.

All figures are single runs on virtual machines of 32 threads, with `--hosts 2 --placement auto`. Equal runs differed by 15% from one minute to the next, so where it says "side by side" the variants ran at once on separate cores.
The mesh has 200 nodes, and ends at 42 s with `vars.kill_at=20`. The repair has 120 OSDs of 32 MB and `vars.calm=2s`, and ends at 30 s. No change altered a digest.

## What waking costs
| Two processes and a futex, on a busy machine | µs until the sleeper runs: the tenth percentile; the median |
| --- | --- |
| On a core that has halted, both trapping `rdtsc` as workers did | 34; 60 |
| The same without the trap | 27; 40 |
| On the waker's own core, which then sleeps | 3.6; 5 |
| The same, if the sleeper must first be pinned there | 8; 9 to 17 |

So a sleeper is best woken on a core that is spinning anyway. And only a process that runs code in place, and its worker, now trap `rdtsc`. That was not timed alone in a run.

## Options
| Wall s; CPU s | Before | Fewer workers | Handing cores over too |
| --- | --- | --- | --- |
| The mesh, side by side | 49.2; 562, on 15 workers | 50.0; 331, on 8 | 52.5; 284 |
| corvid-ceph, the last two side by side | 51.0; 1,020, on 28 | 46.9; 462, on 13 | 50.6; 442 |
| The repair | 70.2; 1,569, on 28 | | 71.0; 997, on 24 |
| corvid-dc's first 4 s | 17.5; 389 | The same plan | 17.1; 381 |

**Fewer workers** cost nothing here, and halve the CPU time. A dealt plan now has 1.5 for the root of its guests, and another tight plan starts with 8 where it had 16. Bulk pairs in one data centre lose by that until the balancer widens them, which was not timed.
For the mesh's first 12 s, side by side on a disturbed machine, 3, 5, 8 and 13 workers took over 28, 26.2, 27.2 and 28.2 s, with 79, 105, 158 and 236 CPU seconds. So five would be best, but the cost model asks for eight.

**Handing over** was first used from five workers on (5e3fd844). On small plans it cost 5 to 8% of the speed, for 4 to 14% of the CPU time. So it now begins at 14 workers, and keeps 13 awake. The repair then took 73.7 s and 1,142 CPU seconds, on another machine and after its digest had changed for another reason.
So it saves a quarter to a third of the CPU time. Its cost in speed is within the noise, but may be up to 5%.

On that last machine corvid-ceph took 38.1 s and 383 CPU seconds. The whole mesh took 86.0 s and 663, but for 147 virtual seconds, so it cannot be set beside the earlier whole runs. It kept 7.7 cores busy, where 0.13.0 kept 15.5.

How many cores stay awake needs no controller. A giver may let its core halt once in 8 ms, divided by the square of the givers. Each such leave is later paid for by one slow waking, so that rate bounds the loss.

| Tried in 80030c05, one run after another | Wall s; CPU s | |
| --- | --- | --- |
| The mesh on 16 workers, all spinning | 43.4; 549 | |
| With givers that leave four times as soon | 42.9; 270 | Eight workers save nearly as much. |
| corvid-ceph on 28, with givers that first spin for 50 µs | 53.2; 749 | |
| With givers that leave four times as soon, and do not | 48.1; 651 | The rest is the OSDs' start, in which all workers press on each other. |

**We expected a gain in speed,** since a spinner may share a physical core with a busy worker. The programs' time did fall by 4% in the repair, and the wakings took that back.

## Strangers
With twelve busy loops beside it, the repair reached 17 s in 80 s of wall time, against 38 alone. Keeping step was 60% of its calm seconds. We put that down to a chase: a stranger moves to a core that we have let halt, the next waking there
waits for its whole slice, and Linux moves it on to another of ours.

So no core is left while any is shunned, a tight plan takes turns on its other cores, and a spinner yields only if no seat is free. A first shunning is brief, since a hypervisor's stall looks the same, and it must not cost a busy plan one of its cores for long.

With those three changes together it reached 17.5 s in 48 s beside the twelve loops, against about 46 alone, and 28.5 s in 75 against about 69. None was timed by itself, and nor was the full size beside compilers.

Letting Linux choose among the free cores was weighed and not built. Two wakings at once could pick one core, and then the second waits behind a spinner.

## Records
A worker encoded its log of packets when that was full, for about 2.5 ms, each worker at another instant. In two seconds of samples of the full size's loading, weighted by how few workers were busy, that was 5% of the wall time.
A waiting worker now does it, 64 packets at a time, once the log is half full. Its own gain was not timed.

## A relay that spins for longer
A relay spins for 200 µs, and not at all while its messages are large. We tried 2 ms, whatever their size, on a mesh of 128 nodes over eight local agents 200 µs apart. In 32 s of wall time it reached 18.4 and 19.6 s, against 17.5 and 18.1.
That is about 5% of the wall time, in two pairs. It was not kept, since [busy cores slowed real hosts' messages](the-missing-time.md#wrong-guesses), and we could not time it there. Workers that write to the sockets themselves were not built.

## A wrong lead
The wall time's table laid 7% of corvid-ceph to the coordinator. But the agent sampled after each of its letters, and so at every permit. In a small mesh the log of steps gave half of what the samples did. The agent now samples by the clock.

## Against 0.13.0
The builds took turns, and 790d8879 has other work too. Other tenants took cores from the runs marked †.

| | 0.13.0 | 790d8879 |
| --- | --- | --- |
| corvid-ceph, s | 61.8†, 56.4, 53.5† | 41.3, 40.4, 37.9 |
| Its CPU s | 372, 332, 331 | 401, 408, 380 |
| corvid-wan, loaded slowdown | 2.10†, 1.56, 1.81† | 1.65, 1.65, 1.61 |
| corvid-dc, loaded slowdown | 3.17†, 3.04, 3.43† | 3.84, 3.43, 3.53 |

corvid-ceph is 1.39 times as fast. **corvid-dc is 11% slower, and we have not found why.** Its 27 workers may hand cores over and shun them, so the next thing to time is that plan without either. The pair of 4 s above had no turns on shunned cores.

## What stands in the way
**The path is the guests' own work, one after another.** Of corvid-ceph's 46.9 s, programs take 20.6, their kernel 8.3, translating 4.8, pricing 1.7, packets 1.5 and the results 1.5. Keeping step takes 1.5.
So a perfect protocol would gain 3%, and the target needed 20. The mesh's shares are 61%, 15%, 4% and 7%, with 5% for keeping step.

We looked for a hot spot in the grants of over 150 µs, since all wait for those. In the repair of 20 OSDs on one worker they are 42 to 58% of the work. Half of that is translated code. While data moves, copying takes 8% and finding blocks 5%.
No other function has over 3%.

| Design | Why not |
| --- | --- |
| [Translating ahead](../machine/translating-ahead.md) | Built. It gained under 2%. |
| Running a thread up to its next call, past the horizon | A packet can wake another thread first. It would need undoing. |
| Promises from a busy uplink, or horizons for each guest | Not built. A worker's other guests may send at any time, so each guest would need a clock of its own. Only a bulk sender has such a queue. |
| A packet lowers its receiver's promise, and does not void it | Not built. It can gain only part of keeping step. |
| Profile-guided builds; huge pages for code or heaps | [Tried before](cost-of-a-packet.md), for 0 to 2%. |

Nothing here was aimed at corvid-wan or corvid-dc. What is left for all four is cheaper translated code, or running ahead.

## corvid-dc without hand-overs
Three builds took turns on a borrowed machine of 32 cores, with one seed for each round. These are the loaded slowdowns, and the digests of a round were equal wherever we looked.

| | First | Second | Third |
| --- | --- | --- | --- |
| 0.15.0 | 3.15 | 2.97 | 2.69 |
| 462bbd98 | 3.42 | 3.31 | 2.85 |
| 462bbd98, with no hand-overs | 3.21 | 4.48 | 2.88 |

So the loss of 6 to 12% is real, and came after 0.15.0. Hand-overs are not shown to be its cause. The next things to time alone are the shunning of cores, the encoding of packets in spare time, and further cards, which touched every packet's path.
[Those were timed later](corvid-dcs-loss-and-hypervisors.md), and a quiet machine then showed no loss against 0.15.0.

## The whole mesh on two local hosts

We had timed the mesh only with `--placement auto`, and mostly its start. A plain `--hosts 2` spreads it, and the whole run is then much slower than in 0.13.0. These ran on quiet machines. The first two rows took turns, and so did the last two.

| 200 nodes | Workers | Slowdown | Busy cores |
| --- | --- | --- | --- |
| 0.13.0 | Not noted | 0.59, 0.56, 0.61 | 8 |
| 0.16.0, stopped after 130 s | 28 | 0.96, 1.00, 1.01 | 13 |
| With `--cores 8`, stopped after 95 s | 16 | 1.00, 0.90, 0.86 | 13 |
| With `--cores 4`, stopped after 95 s | 6 | 0.75, 0.76, 0.69 | 6 |

The runs that were stopped sooner have more of the slow start in them. Keeping step was only 3 to 7% of their path, and the guests' programs 61 to 66%. So we infer that more workers make the programs themselves slower, through colder caches or shared physical cores.
The width of a dealt plan follows from each host's own guests, so two hosts in one memory get more workers together than one host would. Sizing it for all of them is the next thing to try. We found this too late to time such a change on Ceph, which gains from the width.
[It was mended later](what-0.16.0-had-lost.md).
