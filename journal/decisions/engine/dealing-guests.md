# Dealing a data centre's guests, and letting idle workers sleep

## Problem
In corvid-repair, workers waited for 6,730 of their 8,000 core-seconds, and spun while they did. The plan cut the row of guests into equal stretches. So all loaders shared one or two workers,
the OSDs had half of the cores, and a split rack halved the lookahead. With two local hosts it was 2.2 µs.

All figures are wall seconds from single runs on virtual machines of 32 threads, without link-time optimisation unless they compare with 0.14.0. Take differences under a tenth as none.

## Where the time goes
Samples of `perf` were matched with the critical path of the step log. In Ceph and the mesh that path is 25 to 50% programs, 6 to 14% translating, up to 8% clearing new pages, and up to 5% pricing.
No function of the engine has over 1%. While all workers spin, keeping step is 1 to 4% of the wall time. So a better protocol has next to nothing to give, and a better plan helps only while several guests are busy at once.

## Dealing
Each group of guests goes round the workers, and the fabric's ports go to workers without guests. Those are never in a long step, so a guest's lookahead is both hops together.

| All workers spin | Stretches | Dealt |
| --- | --- | --- |
| corvid-ceph, its first 16 virtual s | 34.3, on 8 workers | 33.9 on 30; 32.5 on 15 |
| corvid-repair with 120 OSDs of 32 MB, its first 2 s | 24.8 | 17.2 |
| The same until 19 s, which is in its loading | About 69 | 59, with the step log on |

**We expected corvid-ceph to gain too.** Its guests ran sooner, but translating grew from 8% of the wall time to 17%, since each worker meets the same new code at another instant.

Ports' workers were chosen over two promises from each worker, one for its guests and one for its shared ports. That would spare up to four cores, but a long step would still hold packets up. It was not built.
A dealt plan leaves two of each 16 cores free, since with fewer the agent does not write checkpoints in the background. Its own gain was not measured.

## Sleeping
Waking a sleeper on another core took the caller 12 to 32 µs, and the sleeper ran after 19 to 63 µs. A timer can be foreseen, so its worker is woken some turns ahead. A packet cannot. A worker that spins idly makes the system call for the busy one.

| Wall s; CPU s | All spin | Asleep after 200 µs, until 3 turns ahead | After 100 µs, until 2 turns ahead |
| --- | --- | --- | --- |
| corvid-ceph, dealt, its first 16 s | 33.9; about 730 | 28.1; about 460 | 33.5, with cores taken by other tenants |
| The mesh of 200, its first 14 s | 22.6; 298 | 20.6; 144 | |
| The mesh, whole, against 0.14.0 | 88; 1,351 | | **116**; 616 |
| Its slowdown while calm | 0.43 | About 0.7, on another machine | 0.66 |

**The second row misled us.** Starts are faster if the idle sleep, perhaps because spinners share physical cores with the busy. But a calm cluster is a chain of single packets, each for a sleeper. Keeping step then grew from 3% to 15%,
and the programs ran a tenth slower too. Where other tenants took cores, keeping step was up to 27%.

So now a worker sleeps only if it has had no packet for as long as it would otherwise spin, which is 4 ms and 1 ms more for each worker. By arithmetic, waking for packets then costs at most 6%. **That rule has not been timed.**
It should keep most of the gain at a start, and it gives up the mesh's saving of CPU time.

## corvid-repair with 600 OSDs and 600 clients
It ran once to its end and passed, with `vars.megabytes=16` and `vars.calm=2s`, on one host, with the last column's sleeping. That is a 64th of the data. Other tenants took 247 core-seconds.

| Phase | Virtual s | Wall s | Slowdown |
| --- | --- | --- | --- |
| Until the rack's loss | 29.1 | 287 | 9.8 |
| From then until healed | 33.0 | 306 | 9.3 |

Quiet seconds had a slowdown of about 6.5, and the worst had 29. Programs took 43% of the wall time, keeping step 23% and the kernel 16%. With all the data the repair's seconds will be many more, so this does not show that 15 is met.

## What failed
| Tried | Result |
| --- | --- |
| [Fetching a timer's lines](the-critical-path.md) again, now that a worker wakes before its turn | In alternate seconds of the mesh, 13.2 s against 13.9, on a disturbed machine. No gain was shown. |
| 30 workers for the mesh, not 16 | 22.3 s against 22.6 for its first 14 s, and 536 CPU s against 298 |

## What is left
- **The mesh should move to about five workers.** Its first 14 s then took 19.5 s and 138 CPU s. Nothing in a scenario tells it from bulk pairs, which need 16, so the balancer must find that out.
- **Translating ahead.** Workers could post the edges that they link, and idle ones link the same. It is 10 to 19% of Ceph's wall time, of which perhaps half would go.
- **A packet voids its receiver's whole promise.** If it only lowered that to when it is due, other work could overlap the waking.
- **corvid-dc and corvid-wan** keep their plans, and nothing here was aimed at them. The mesh of 1,000 has not run to its end.
