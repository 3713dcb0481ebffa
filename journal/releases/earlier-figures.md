# The figures of 0.3.0 and 0.7.0

The terms and commands are those of [the current figures](../../docs/performance.md). Rows marked *free* add `--set vars.cpu=free`.

## 0.7.0

A virtual machine with 32 hardware threads of a shared AMD EPYC, running nothing else. The two releases took turns, three
times each, at `benchmarks/run --only wan dc --repeats 1 --first-seed 811`. That was shortly before its last features. Three later pairs on a
noisier machine gave ratios of 1.05 for corvid-wan and 0.95 for corvid-dc in their one quiet pair.

| measure | 0.6.0 | 0.7.0 | target |
| --- | --- | --- | --- |
| corvid-wan, loaded slowdown | 1.60 (1.56 to 1.65) | 1.68 (1.64 to 1.71) | 1.4 times faster: **missed** |
| corvid-dc, loaded slowdown | 4.82 (4.66 to 4.98) | 4.88 (4.56 to 4.89) | 2.5 times faster: **missed** |
| corvid-wan, loaded slowdown, *free* | 2.03 (2.01 to 2.06) | 1.45 (1.44 to 1.46) | No slower |
| corvid-wan, CPU time a packet | 25.9 µs (25.4 to 26.2) | 26.0 µs (25.4 to 26.1) | |
| corvid-wan, start-up | 5.0 s (4.2 to 5.5) | 5.0 s (4.0 to 5.0) | 1.5 times faster: **missed** |
| corvid-wan, trace bytes a packet | 7.10 | 7.17 | At most a tenth more |

**All the figures below are of 0.3.0.**

## One machine

The same kind of machine, with 125 GB. The command is
`benchmarks/run --only NAME --first-seed 501`, which passes `--hosts 2 --placement auto`.

| measure | name | measured | target |
| --- | --- | --- | --- |
| corvid-wan, loaded slowdown, *free* | `wan` | 1.20 (1.19 to 1.37) | 1.1 times faster than 0.2.0: **missed**, 1.17 times slower |
| The same, *free*, with `--set vars.skew=1.2` | `wan` | 1.58 (1.57 to 1.59) | 1.5 times faster than 0.2.0: **missed**, 1.19 times slower |
| The default model against *free*, corvid-wan and corvid-dc | `wan`, `dc` | 1.07 and 1.06 times | At most 1.3 |
| corvid-dc, loaded slowdown, *free* | `dc` | 2.60 (2.33 to 2.68) | 1.4 times faster than 0.2.0: **missed**, 1.26 times slower |
| Slowdown in the worst 100 ms of an incast, *free* | `incast` | 7.0 (6.7 to 8.2) | 5: **missed** |
| A whole five-guest run | `hello` | 0.25 s (0.24 to 0.27) | 0.5 s |
| Trace bytes a packet | `wan` | 6.9 | 16 |
| `verify`, million packets a second | `wan` | 140 (138 to 147) | 20 |
| Cost of checkpoints, against `--checkpoint-every 24h`, *free* | `wan` | 10% (6 to 14) | 7%: **missed** |
| Wall time lost to one of four hosts that is killed at the worst moment, *free* | `crash` | 21 s (17 to 22) | 8 s: **missed**; 0.2.0 loses 15 s |

corvid-dc waits for its slowest worker every 24 µs, so it suffers most when other work takes a core away.

A crash costs the time to notice it, the restore, and repeating the work since the last checkpoint on fewer hosts. A shorter
`--checkpoint-every` makes crashes cheaper and checkpoints dearer.

## Real machines

Forty virtual machines of four cores, on shared hardware, with round trips of 1 to 3 ms. These figures are of single runs. The
command is
`simclock run examples/corvid/wan.yaml --cluster FILE --placement spread --seed N`, with the changes shown.

The network limits these runs. Its *floor* is the slowdown of synchronising the hosts with no guests and no packets, which
`benchmarks/hosts` measures. Take it just before and after a run, since it can double from one hour to the next.

| measure | measured | target |
| --- | --- | --- |
| Loaded slowdown | 2.46 | |
| The same, *free* | 2.04 | No slower than 0.2.0: met, against 2.19 |
| The same, *free*, with `--placement auto` | 1.49 | 1.25 times faster than 0.2.0: **missed**, level |
| Messages between hosts a simulated second, *free* | 383,000 | 600,000 |
| Runs an hour in a study of 80 seeds, *free* | 970 | 6 times those of 0.2.0: **missed**, at 4.6 |
| The slowest of four such commands at once, against one alone | 1.32 times | 1.3: **missed** |
| Wall time lost to a power loss, a partition and a destroyed host, not at the worst moment | 5.0 to 5.7 s each | 8 s at the worst moment |
| `store.yaml` with `--set vars.megabytes=40`, about 70 GB of state: loaded slowdown | 13 | |
| The same, through those faults, with 24 GB of disk a host | Did not finish, as disks filled | 15 s a fault: **missed** |

## Memory

| simclock's own memory | target | measured |
| --- | --- | --- |
| Kernel memory of a Corvid guest, connections included, from `usage.json` | 1 MB | 274 KB |

[Another entry](figures-of-parts.md) has other programs' figures, and the memory of an idle connection, whose target is 2 KB.

## 0.8.0 before the work on state and scale

The method is that of docs/performance.md, on seeds 951 to 953. In runs marked †, other tenants took cores away.

| measure | name | 0.6.0 | 8093b963 | limit | target |
| --- | --- | --- | --- | --- | --- |
| corvid-dc, loaded slowdown | `dc` | 4.54, 5.00†, 11.9† | 3.11, 5.79†, 2.95 | 0.8 | 2.5 times faster: **missed**, at 1.5 |
| corvid-wan, loaded slowdown | `wan` | 1.60, 1.68†, 3.70† | 1.44, 2.07†, 1.51 | 0.5 | 1.4 times: **missed**, at 1.1 |
| corvid-wan, start-up, s | `wan` | 4.96, 5.16†, 7.08† | 3.40, 5.69†, 3.41 | | 1.5 times: **just missed**, at 1.46 |
| corvid-wan, CPU time a packet, µs | `wan` | 25.0, 26.9†, 37.0† | 23.0, 29.9†, 24.0 | | |
| Trace bytes a packet | `wan` | 7.10 to 7.15 | 7.15 to 7.19 | | Within a tenth: met |
| `verify`, million packets a second | `wan` | 121, 124†, 98† | 109, 81†, 113 | | Within a tenth: at the edge |
