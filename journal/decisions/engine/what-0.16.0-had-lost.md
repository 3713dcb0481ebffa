# What 0.16.0 had lost on one machine

## Problem
The unreleased 0.16.0 took 1.7 times as long as 0.13.0 for corvid-mesh at 200 nodes, and corvid-dc was 4 to 13% slower. 0.15.0 seemed to have neither loss, so we expected to bisect.

All figures are from virtual machines with 32 threads of an AMD EPYC that ran nothing else, with `--hosts 2 --seed 27011`, and the builds took turns. corvid-wan and corvid-dc have `vars.skew=1.05` and `vars.seconds=5`. All digests of a scenario were equal.

## The mesh
**That guess was wrong, and there was nothing to bisect.** 0.15.0 had been timed with `--placement auto`, and 0.16.0 without. A plain `--hosts 2` is as slow in 0.15.0.

With `auto`, one host gets eight workers of whole pods, which are 24 µs apart. With two hosts, each planned its hundred guests by itself. It split its few pods, and was therefore dealt all its cores: 28 workers, 2.4 µs apart.

| Option | Plan for two hosts | |
| --- | --- | --- |
| Limit each host's cores to its part of one host's workers | 6 workers, still 2.4 µs apart | The cut between the hosts had already split a pod. It also narrowed corvid-dc on four hosts. It was neither timed nor committed. |
| Divide one host's workers among the hosts (59c99354) | The 8 workers of `auto` | Chosen. It applies only where one host would start on at most eight undealt workers, so the plans of Ceph and corvid-dc stay. |

These runs have `vars.kill_at=20`, and end at 70.8 virtual seconds. The last column gives the core-seconds for which a hypervisor kept the machine waiting in each round.

| Wall s (CPU s) | `--placement auto` | Plain | corvid-wan, loaded | corvid-dc, loaded | Kept waiting |
| --- | --- | --- | --- | --- | --- |
| 0.15.0 | 81 (927), 74 (870), 58 (779) | 185 (2,581), 132 (2,216), 87 (1,844) | 3.62, 2.00, 1.94 | Out of time, 8.45, 4.91 | 1,214, 549, 140 |
| 59c99354 | 60 (436), 58 (428), 52 (377) | 63 (459), 54 (400), 51 (374) | 2.70, 2.20, 2.25 | 12.61, 4.89, 5.07 | 301, 74, 63 |

## corvid-wan
There it looked 12% slower in the two calmer rounds. A profile on six cores showed 4% more CPU time in all, and checkpoints that took 19% of it against 16%: pages now have a keyed name, and are looked for in the store of blocks.
So three suspects got a switch each (d4779530, which the next commit takes back), on a build that also has the mended horizons. The machine was calm this time, but for 0.15.0's first two runs.

| Loaded slowdown | Runs |
| --- | --- |
| 0.15.0 | 1.80, 2.09, 1.67, 1.68, 1.65, 1.64 |
| The new build | 1.77, 1.73, 1.80, 1.71, 1.65, 1.70 |
| Without shunning cores | 1.66, 1.85, 1.58 |
| Without encoding records in spare time | 1.61, 1.80, 1.65 |
| Without borrowing pages | 1.64, 1.72, 1.63 |
| 0.15.0 with no checkpoints | 1.65, 1.50, 1.46 |
| The new build with none | 1.55, 1.58, 1.50 |

The loss is 3 to 4%, and no switch stands out from the noise. A checkpoint holds the clock for 0.53 to 0.77 s where it held it for 0.46 to 0.50, which is about 1% of the loaded phase. We keep that, since the keyed names mend a wrong result and the borrowing lets corvid-repair fit.

## The code that landed
[The manual](../../../docs/performance.md#one-machine) has three more rounds, on d344b231. corvid-wan and corvid-dc showed no loss there.

**The whole mesh is 7% slower by the medians, so its target of 5% is missed.** Its two calm runs lie within the range of 0.15.0's three. The likely cause is its width: it starts on eight workers where it had fifteen, and takes 43% less CPU time.
[Timed side by side](idle-cores.md#options), that had cost 2%, and the shorter runs above, on a disturbed machine, were faster for it. We did not try twelve, since the figure came too late to test other plans.
