# The figures of the unreleased 0.16.0

This was the manual's page on performance before 0.16.0's bugs were mended, with the targets of that time.

*Slowdown* is wall seconds for each simulated second. The *loaded* slowdown of corvid-wan and corvid-dc covers virtual seconds 2 to 12, and is read from `progress.jsonl`.
Those two [examples](../../docs/examples.md) have 1,200 guests, 8,000 routers and 2.1 million packets a simulated second.
Every run uses the defaults (`cpu: modelled`, `window: 0`, `trace: headers`, checkpoints on, two copies) and checks every reply.
Unless a section says otherwise, the machine was a shared virtual machine with 32 threads of an AMD EPYC.

```sh
benchmarks/run                          # all of the benchmarks, three times each
benchmarks/run --only wan dc --hosts 4  # other options go to `simclock run`
```

Machines differ twofold, so trust the ratios. `simclock status` says [where a run's own wall time went](../../docs/guides/find-where-the-time-went.md#why-was-the-run-slow).

## The build

The README's first command takes 38 CPU minutes, against 99 for 0.13.0. That **misses** the target of 35. Each figure is from one run of `time tools/build` in a fresh checkout, with no compiler cache.

## corvid-repair

The [full size](../../docs/examples.md) has 600 Ceph OSDs that hold 600 GB, and 600 clients. Its target is a slowdown of 15, from the rack's loss until Ceph has healed, on one machine with 128 GB of memory and 60 GB of disk.
It fits and passes its checks, but the slowdown is **missed, at 16.7**. A hypervisor took cores away during about a third of that time, and no undisturbed run exists.

```sh
simclock run examples/corvid/repair.yaml --hosts 2      # the full size
benchmarks/run --only repair                            # the small size, with 120 OSDs
```

Each row is one run, but the small size's memory and disk are from a second. Data moves from when Ceph marks the rack out until it has healed. [The journal](../decisions/engine/where-corvid-repairs-time-goes.md) says where the time goes.

| OSDs and data | Hosts | The whole command | Slowdown until healed | While data moves | Peak memory | Peak disk of all hosts |
| --- | --- | --- | --- | --- | --- | --- |
| 600, 600 GB | Two on one machine | 28 minutes | 16.7 | 26 | 82 GB | 54 GB |
| 120, 30 GiB | Three real hosts of eight cores, of which `auto` used one | 235 s | 2.3 | 3.5 | 10 GB | 7 GB |

| measure | figure | target |
| --- | --- | --- |
| The full size on [40 real hosts](../decisions/cluster/corvid-repair-on-forty-hosts.md) that are 1.8 ms apart, with 0.15.0 | It was stopped at 10.1 virtual seconds, at a slowdown of 1,380 while busy. A bare loop of messages on those hosts allows 650. | 68: **missed** |
| The same through a destroyed host | The clock stood still for 8.6 s, and the records of those 10.1 s equal one machine's. | The same digest for the whole run: **not shown** |
| 120 OSDs on the three hosts above, if the guests' host is destroyed in the repair | The digest is the same, and the whole command takes 19% longer. | 10%, at full size: **missed** |
| 120 OSDs with `random` bytes on eight agents 200 µs apart, by `benchmarks/distant_hosts.py` | A slowdown of about 15 until healed, in one run with 48 MB on each OSD where the target has 256 | 15: **not shown** |

## One data centre

The two releases took turns, with `benchmarks/run --only wan dc ceph --repeats 1 --first-seed N` for N from 1601 to 1603. Every run is given. In those marked †, other tenants took cores away.

| measure | 0.13.0 | 0.16.0 | target |
| --- | --- | --- | --- |
| corvid-wan, loaded slowdown | 1.66, 1.64, 1.52 | 3.44†, 1.68, 1.67 | 1.1 times faster: **missed**, and 2 to 10% slower |
| corvid-dc, loaded slowdown | 3.18, 3.65, 3.12 | 5.25†, 3.79, 3.54 | 1.15 times: **missed**, and 4 to 13% slower |
| corvid-ceph with 64 OSDs, the whole command, s | 57.1, 56.0, 52.7 | 50.7, 40.3, 37.0 | 1.5 times: **missed**, at 1.39 |
| Its CPU time, s | 326, 358, 334 | 482, 399, 373 | |
| corvid-wan's start-up, s | 3.92, 3.73, 3.49 | 7.74†, 3.45, 3.46 | |
| CPU time for a packet of corvid-wan, µs | 27.0, 26.5, 24.5 | 42.2†, 26.7, 26.7 | |
| The same for corvid-dc | 45.5, 51.8, 45.2 | 69.1†, 52.8, 50.2 | |
| `verify` of corvid-wan, million packets a second | 143, 114, 120 | 107†, 101, 118 | Within a tenth: on the line |
| The same for corvid-dc | 85, 88, 85 | 71†, 90, 98 | Within a tenth: met |
| A run of five guests (`--only hello`), s | 0.36, 0.34, 0.37 | 0.41, 0.36, 0.35 | No worse: met |

[The cause of corvid-dc's loss is not known](../decisions/engine/corvid-dcs-loss-and-hypervisors.md). A packet takes 7.3 to 7.9 bytes of trace.
With `--checkpoint-every 1h`, corvid-wan's loaded slowdown is 1.50, 1.49 and 1.39. So checkpoints cost it 13 to 20%, which **misses** their target of 7%.

The next runs also took turns, on a quiet machine. They used `simclock run` with `--hosts 2`, which spreads the guests over both local hosts. The benchmarks above add `--placement auto`.

| measure | 0.13.0 | 0.16.0 | target |
| --- | --- | --- | --- |
| corvid-mesh with `vars.nodes=200`, s | 80.7, 77.1, 83.4 | Stopped at 130 all three times, 94 to 99% of the way through | 1.2 times faster: **missed**, and 1.7 times slower |
| Its CPU time, s | 643, 615, 667 | 1,742, 1,739, 1,742 by then | A third: **missed** |
| corvid-store with 50 groups of 2 MB and 4 s of load, s | 19.4, 20.5, 19.5 | 18.4, 20.7, 17.8 | No worse: met |

The next figures are from single runs. Real hosts were shared virtual machines of four cores, 1 to 4 ms apart, and ran 0.15.0 against 0.14.0. Their [slowest messages](../decisions/engine/the-missing-time.md) set the pace.

| measure | before | now | target |
| --- | --- | --- | --- |
| corvid-ceph at 64 OSDs on eight real hosts: its first 2 s | 135 s | 104 s | 2 times faster, and within 1.5 times its replay: **missed** |
| corvid-mesh at 128 nodes on eight real hosts: its first 2 s | 28.3 s | 15.2 s | 2 times: **missed**, at 1.9 |
| corvid-mesh at 1,000 nodes | | Stopped after 20 minutes, at 81 virtual seconds, before its cluster was reported whole | To its end: **not shown** |
| Messages between hosts for each packet, on 40 hosts; on 120 | 7; 109 | 0.40; 1.62 | 1; 2: met |
| CPU time of Garage with `cores: 2`, against one core | 2.0 times | 1.28, 1.26 and 1.32 in three runs | 1.3: on the line |
| The same with a map of 1 TiB, against 1 GiB | 1.25 times | 1.02, with a noise of a tenth | 1.1: met |

## Reading results

`benchmarks/run --only readers` times these commands on corvid-wan with 1 s of load. Each figure is from one run.

| command | seconds | target, against 0.13.0 |
| --- | --- | --- |
| `attach`, which gathers and audits an ended run | 0.79 | |
| `verify` | 0.09 | |
| `report` | 0.48 | 50 times faster: met, since replaying the trace took over 28 s |
| `trace`, for all packets | 0.83 | |
| `trace --format hops`, for one guest | 2.25 | 5 times faster: met on 16 cores, if no link has loss, jitter or background traffic |

## Moves and slow hosts

These ran on local hosts of one 32-thread machine, four benchmarks at a time, and other tenants took cores away in two runs of three. The figures of 0.13.0 were not timed beside them. [The journal](../decisions/cluster/moves-while-the-rest-run.md) has the commands.

| measure | 0.13.0 | 0.16.0 | target |
| --- | --- | --- | --- |
| The clock stands still when a rack is lost, at 250 MB a host | 9.5 s, and all guests are repeated | 1.5, 1.8, 1.4 s, and only the lost ones | 4 s: met |
| The same in a drain; an addition | 4.5 s | 0.3 to 0.9 s, and once 3.9; 0.7 to 0.8 s | 0.5 s: **missed** |
| The same at 1 GB a host | | 0.9; 1.5 s | 0.5 s: **missed** |
| Slowdown if another of four hosts is slow every 30 s | 2.17 | 1.35, 1.27, 1.46 | 1.45: met by the median |
| The same every 10 s | 3.65 | 2.52, 1.69, 3.30 | 1.9: **missed** |
| corvid-wan on [eight real hosts](../decisions/cluster/the-balancer-on-real-hosts.md), one of them three times slower | 8 to 10, on other hosts | 7.3, 6.3, 19, where their capacity allows 3.5 | 1.3 times that: **missed** |
| Ten cells on 80 real hosts, against one cell on eight | 2.8 times | Not measured | 1.5 times: **not shown** |

## Data

The rows on CPU time are medians of three runs on two local hosts of a quiet machine, and the others are single runs. `benchmarks/stored_blocks.py` measures the first five rows.

| measure | before | now | target |
| --- | --- | --- | --- |
| Hosts' disk for 40 GB of zeros; of one pattern | Over 40 GB | 7 MiB; 19 MiB | 1 GB: met |
| Hosts' disk against the distinct bytes, at a checkpoint; at the end | 3; 5 times | 2.1; 2.2 times | 2.4 at the peak, which was not sampled between those |
| CPU seconds of PostgreSQL; of RocksDB, against 0.14.0 | 30.0; 23.6 | 32.5; 23.4 | No slower: the ranges overlap |
| CPU seconds to rewrite 256 MiB eight times at random, against 0.14.0 | 12.6 | 10.9 | No slower: met |
| CPU seconds to write and leave 1 GiB of random bytes, against 0.13.0 | 19.3 | 5.5 | 6 times less: **missed**, at 3.5 |
| Memory for each of 20 MooseFS servers | 141 MB | Under 18 MiB | 40 MB: met |
| The coordinator's disk for guests' files | Twice their size | At most 1 GiB, and 40 bytes a file | 2 GB for 150 GB: tried only with 10 GB |
| The clock stands still in a takeover | 7 s at 0.36 GB of records; 28 s at 2.3 GB | 3.7 s at 0.5 GB; 8.8 s at 2.7 GB | 8 s at any size: **missed** |
| Bytes that `attach` receives, against the records | 4.9 times | 1.03 times | 1.2: met |
| Files; threads after many replaced hosts, against after 10 | 6.5; 3.8 times after 150 | 2.1; 1.14 times after 220 | 1.5 after 150: not shown; met |

## VMs

[VM guests](../../docs/vm-guests.md#what-a-vm-costs) has the cost of both kinds of guest side by side. The gains in CPU time are against 0.15.0, as medians of three runs in turn on a busy machine. The other figures are from single runs.

| measure | before | 0.16.0 | target |
| --- | --- | --- | --- |
| CPU time for Redis; etcd; bulk TCP | | 5.6; 3.6; 12 times less | 3; 3; 5 times: met |
| Memory for a VM with Redis | 49 MB | Under half of that | 30 MB: met |
| The clock stands still when one of five local hosts with Redis VMs is drained; lost, 10 minutes into a run | All the work is done again | 3.0; 6.7 and 9.8 s | 10 s: met |
| corvid-vms on a quiet machine of 32 cores, loaded slowdown | 82 | 7.8 | 20: met |
| The same run, if the host of all 1,200 guests is killed | | It has the same digest, and the recovery takes 13.3 s. | 10 s: **missed** |

## Against native

These are a whole command's CPU time on one core, divided by that of the same program on Linux. Each is from one or two runs of `benchmarks/run --only NAME`, five of them at once.

| measure | name | figure | target |
| --- | --- | --- | --- |
| A PostgreSQL connection; a transaction | `postgresql` | 1.84; 1.72 | 3: met |
| Starting a JVM; a ZooKeeper request | `zookeeper` | 3.07; 1.49 | 2.2 for the start: **missed** |
| A Go program that counts words for 1.7 s, run as one guest | | 1.91, 1.90 | 1.7: **missed** |

## Other workloads

| measure | command | figure | target |
| --- | --- | --- | --- |
| corvid-store with 2 MB a group, one run | `benchmarks/run --only store --set vars.megabytes=2` | 148 s, with a loaded slowdown of 10.7 | Half of 0.6.0's 330 s: met |
| 128 bulk pairs, CPU seconds a GB; with `mtu: 9000` | `benchmarks/run --only pairs` | 3.62, 3.57; 1.93, 1.96 | 1.9; 0.6: **missed** |
| CPU time for a fault schedule of a store that starts slowly, against a run from time 0 | `benchmarks/searching.py --schedules 80` | 1.34 s against 17.9 s | 7 times less: met |

## Other benchmarks

These have no figures for this release, nor have the scripts for large states, lost hosts and large clusters in `benchmarks/`. The journal has their figures [up to 0.13.0](../releases/figures-up-to-0.13.0.md), and [older ones](../releases/earlier-figures.md).

| name | case |
| --- | --- |
| `incast` | The worst 100 ms of an incast |
| `crash` | The cost of a host that is killed at the worst moment |
| `trace_cost` | The cost of traces, against `--set trace=off` |
| `straggler` | The time to get back within twice the slowdown, after one of eight hosts gets five times slower |
| `irregular` | Corvid's guests on 80,000 routers with no symmetry |
| `link_failures` | corvid-dc while 300 links fail and come back |
| `ten_cells` | 12,000 guests and 80,000 routers, under a light load |
| `idle` | 1,200 guests, of which one starts a shell and a ping every 3 s |
| `bulk` | iperf3 at 10 Gbit/s, at 100 Gbit/s, over 100 ms with loss, and in 4,096 flows |
| `crowded_host`, `hot_servers` | One host with twice the guests; half of all requests to one group of servers |
| `wan_windows`, `dc_windows` | The speed gained, and the latency added, by a `window` of 100 µs, 1 ms and 10 ms |
| `hour` | A simulated hour at a twentieth of the load, with the growth of each process's memory |
| `copies` | A stream, and a copy from file to file, beside their native twins |
