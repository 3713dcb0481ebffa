# Release 0.2.0 against its baselines

These are the figures that release 0.2.0 was published with, beside earlier commits and release 0.1.0. They show what the
work on planning, keeping step and checkpoints bought, and how much the machines' noise can hide. Computing took no virtual
time by default then, so they do not describe later releases. [docs/performance.md](../../docs/performance.md) has the current
figures, and defines slowdown and "loaded".

## One machine
A virtual machine with 32 hardware threads of a shared AMD EPYC and 125 GB, running nothing else. The command is
`benchmarks/run --only NAME --first-seed 301`, which passes `--hosts 2 --placement auto`. Figures are the median and range
of three runs of commit `affc158`, on seeds not used for tuning, alternated with the baseline commit `4e71c4c`.

| measure | name | target | 0.2.0 | baseline |
| --- | --- | --- | --- | --- |
| corvid-wan, loaded slowdown | `wan` | 1.0, **missed** | 1.08 (1.05 to 1.53) | 1.63 (1.48 to 2.20) |
| The same, with `--set vars.skew=1.2` | `wan` | | 1.38 (1.36 to 1.44) | 1.45 (1.39 to 1.69) |
| corvid-wan, whole command | `wan` | | 1.15 (1.11 to 1.52) | 1.64 (1.49 to 2.14) |
| corvid-wan, CPU a packet, over the whole command | `wan` | | 16.1 µs (15.9 to 18.5) | 19.3 µs (18.2 to 21.4) |
| corvid-dc, loaded slowdown | `dc` | 2.0, **missed** | 2.47 (2.16 to 3.20) | 4.25 (3.80 to 5.81) |
| corvid-dc, whole command | `dc` | | 2.48 (2.22 to 3.13) | 3.95 (3.56 to 5.40) |
| Worst 100 ms of an incast | `incast` | 5 | 4.66 (4.51 to 5.23) | 9.75 (9.02 to 10.84) |
| Start-up of corvid-wan | `wan` | 15 s | 2.4 s (2.3 to 2.5) | 2.7 s (2.5 to 3.1) |
| A whole five-guest run | `hello` | 0.5 s | 0.158 s (0.156 to 0.163) | 0.184 s (0.174 to 0.202) |
| Trace bytes a packet | `wan` | 16 | 6.8 (6.8 to 6.8) | 8.0 (8.0 to 8.1) |
| `verify`, million packets a second | `wan` | 20 | 131 (128 to 131) | 113 (113 to 114) |
| The same, on corvid-dc | `dc` | 20 | 76 (70 to 80) | 67 (65 to 73) |
| Cost of traces with two copies, against `--set trace=off` (seeds from 401) | `trace_cost` | 10% | 3.4% (2.1 to 8.8) | not run |

The hypervisor took cores away during the first pair of runs, which gave most of the worst figures. corvid-dc suffers
most from that, as it waits for its slowest worker every 24 µs. The incast meets its target narrowly: one of the three runs
missed it, and so did an untimed first run on the fresh machine, at 7.3.

Work that was not tuned, in one run each and with no baseline:

| name | case | result |
| --- | --- | --- |
| `irregular` | Corvid's guests on 80,000 routers with no symmetry | Loaded slowdown 3.4; start-up 9.7 s |
| `idle` | 1,200 guests, of which one starts a shell and a ping every 3 s | 110 simulated seconds a wall second, over the first 20 s, on a busy machine |
| `bulk` | iperf3 at 10 Gbit/s; at 100 Gbit/s; over 100 ms with loss; in 4,096 flows | 1.5, 1.1, 1.5 and 5.9 µs of wall time a packet |

## Real machines
Virtual machines with the same processor, which they share with strangers, joined by tunnels that use their cores. Round
trips were 1 to 3 ms with a long tail. Hosts differed in speed by up to a factor of 2, and so did the network from one hour
to the next. The command is `simclock run examples/corvid/wan.yaml --cluster FILE --placement spread --seed N`, with the
changes shown. Figures are the median and range of three seeds from 201 on, none used for tuning.

### Forty hosts of four cores
Runs of commit `affc158` were alternated with the baseline, and the coordinator was on one of the hosts. A floor is what keeping step costs with no guests
and no packets, on the same hosts just before and after. It was 2.5 to 3.1 for pairwise horizons.

| measure | target | 0.2.0 | baseline |
| --- | --- | --- | --- |
| Loaded slowdown | 3.0, **missed** | 4.07 (3.80 to 7.23) | 5.19 (4.89 to 6.14) |
| Messages between hosts a simulated second, over the whole run | 600,000 | 392,000 (387,000 to 392,000) | 416,000 (415,000 to 417,000) |
| Loaded slowdown with `--placement auto` | 1.5, **missed** | 1.54 (1.43 to 1.55) | 4.06 (3.53 to 4.74) |
| corvid-dc with `--window 100us --set vars.seconds=1`, on 40 other hosts | 1.5 times the floor of 59 to 85 | 87 (82 to 97) | 421 (one run, stopped half way) |

The network decides the first row: here its floor alone was about the target. On hosts whose floor was 1.4, release 0.1.0 had 2.28
(2.26 to 2.34) spread and 1.94 with `auto`. corvid-dc's floor is a round among all hosts for each 100 µs; its median is 1.0 times
the floor before, and 1.5 times that after. [between-hosts](../decisions/engine/between-hosts.md) has the profile, and what was tried.

One more run, with `--checkpoint-every 10s`, met a 3 s pause, a 12 s partition of two hosts, a power loss and a destroyed
host. It had the digest of the fault-free run, and `verify` passed. The power loss cost 5.8 s and the destroyed host 10.3 s.

### Crashes and checkpoints
Three clusters of four eight-core hosts, a seed on each, with `--set vars.seconds=120 --duration 135s`.

| measure | target | 0.2.0 | baseline (two runs) |
| --- | --- | --- | --- |
| Wall time between checkpoints | | 16 s | 30 s |
| Wall time lost to a host that goes silent as the third checkpoint begins, the worst moment | 45 s | 29.6 s (28.8 to 30.1) | 41.5 and 54.0 s |
| Cost of checkpoints: the time that 8 to 11 of them added, against the seconds on either side | 10% | 6.9% (6.8 to 8.0) | 2.9% |
| Loaded slowdown | | 1.52 (1.41 to 1.79) | not run |
| The same, with `--checkpoint-every 24h` | | 1.66 (1.32 to 1.71) | not run |

Each crashed run had the digest of its fault-free twin. Whole runs vary by more than checkpoints cost.

A crash costs 5 s to notice it, the restore, and repeating the work since the last checkpoint on fewer hosts.
`--checkpoint-every` trades one row for the other; no setting meets both aims, of 10 s and 3%.

### A straggler
Eight hosts of four cores, with `--set vars.seconds=20 --duration 45s`. Twelve seconds in, four busy loops start on each core of one host,
after which a fixed job there takes five to six times as long. The baseline cannot move guests.

| measure | target | 0.2.0 |
| --- | --- | --- |
| Slowdown before | | 1.56 (1.41 to 2.00) |
| Just after | | 6.7 (6.4 to 6.8) |
| Time until the next two simulated seconds are within twice the slowdown before | 60 s | 15.8 s (10.8 to 24.8) |
| Slowdown at the end, on seven hosts | | 1.84 (1.76 to 1.90) |

### Ten cells
`examples/corvid/ten-cells.yaml` at full load, with `--placement auto`: 12,000 guests, 80,000 routers and 234 million
packets. Every reply was right, `verify` passed, and a seed gave the same digest on both clusters.

| hosts | loaded slowdown (aim 3) | start-up |
| --- | --- | --- |
| 200 of 4 cores, of which 80 get guests | 2.46 (2.30 to 2.61) | 7.2 s (6.7 to 8.0) |
| 80 of 8 cores (two runs) | 2.69 and 3.26 | 11.0 and 7.7 s |
| The same, baseline, spread (two runs, alternated) | 5.61 and 5.34 | 43 and 39 s |

### An hour
One run of release 0.1.0 on three eight-core hosts, with `--set vars.rate=50 --set vars.seconds=3600 --duration 3615s`, and
no baseline. It took 1,814 s for 408 million packets, and `verify` passed.

| held by | half way | at the end |
| --- | --- | --- |
| All workers | 6,669 MB | 6,673 MB |
| An agent | 38 MB | 38 MB |
| The coordinator, which varies from 103 to 121 MB | 107 MB | 107 MB |

The records came to 4.1 GB. The slowdown was 0.35 to 0.7 until the last 150 simulated seconds, and then 1.0 to 2.5. We did not
find the cause; it began when 40 other machines were removed from the same tunnel network.

## Windows
`benchmarks/run --only wan_windows dc_windows` runs three loaded seconds at each window. The baseline, in brackets, is
[fixed slices with a barrier](../decisions/engine/slice-sizing.md). Each figure is one run. The 40 hosts had a pairwise floor of
2.3 to 2.85.

| measure | window 0 | 100 µs | 1 ms | 10 ms |
| --- | --- | --- | --- | --- |
| corvid-wan on 40 hosts, loaded slowdown | 4.42 (5.84) | 4.10 (52.2) | 2.51 (7.73) | 1.73 (7.34) |
| The same, thousand messages a simulated second | 321 (1,030) | 319 (10,260) | 230 (1,060) | 149 (1,090) |
| Added to corvid-wan's median `GET` of 22 ms | 0 | 122 µs | 1.4 ms | 13.8 ms |
| corvid-wan on one machine, loaded slowdown | 1.09 | 1.07 | 0.95 | 0.80 |
| corvid-dc on one machine, loaded slowdown | 2.53 | 1.93 | 1.10 | 0.76 |
| Added to corvid-dc's median `GET` of 52 µs | 0 | 124 µs | 1.5 ms | 15.0 ms |

## Stragglers
On the 32-thread machine, with each agent kept to cores of its own. Each figure is one run, whose digest was that of the
same scenario on one host. Neither `straggler` run slowed its host the full five times; [the one on real hosts](#a-straggler) did.

| name | case | loaded slowdown | moves |
| --- | --- | --- | --- |
| `straggler` | corvid-wan on 8 hosts of 2 cores, until busy loops leave one host 4.2 times less CPU | 2.3, then 8.6, and 3.4 at the end. Within twice after 17 s (target 60 s). | 1 |
| The same | A second run, in a slower hour: 3.3 times less CPU | 3.3, then 11.7, and 3.2 at the end. Within twice after 17 s. | 1 |
| `crowded_host` | Nine sites of 30 guests, on 9 hosts of 1 core | 1.44 | 0 |
| The same | On 8 such hosts, so that one has 60 guests | 1.70 | 0 |
| The same | On 8 hosts of 2 cores | 1.23 | 0 |
| `hot_servers` | corvid-wan on 8 hosts of 2 cores, with half of all requests to one group | 2.6 at first, and 3.4 in the last 2 s | 0 |

## Memory
| our own memory | target | 0.2.0 |
| --- | --- | --- |
| Kernel memory of a Corvid guest, connections included, from `usage.json` | 1 MB | 0.26 MB (0.12 to 0.36); a busy guest's is rounded up to 0.66 MB by huge pages |
| Each end of an idle connection ([method](figures-of-parts.md#an-idle-connection)) | 2 KB | 1.3 KB |

A whole Corvid run takes 7.5 GB.

## Where the time goes
| corvid-wan, by `perf record -a` | share of all 32 threads, roughly |
| --- | --- |
| The guests' programs, and fetching their working sets | 35% |
| Our kernel, TCP and records | 28% |
| Ports, queues and the rings between workers | 17% |
| Waiting, switching and idle | 18% |

No function has more than 8%. Each guest wakes with cold caches, and the memory
system sets the pace. In corvid-dc, four fifths of each round's longest
path is guests' grants. Other entries have what was tried for the two missed rows: [fetching ahead](../decisions/machine/fetching-ahead.md),
[waiting for each other](../decisions/engine/waiting-for-each-other.md) and [keeping 32 cores busy](../decisions/engine/keeping-32-cores-busy.md).
