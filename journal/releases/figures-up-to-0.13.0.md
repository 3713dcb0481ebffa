# Figures up to 0.13.0

These stood in the manual's page on performance until 0.16.0. They are from 0.9.0, or from 0.8.0 where they are marked °, and their targets are those of that time. All runs used the defaults.

## Since 0.9.0

0.13.0 is about a tenth slower than 0.9.0, partly because it [checks every load](../decisions/machine/fencing-loads.md) and syncs each run of a study. So the figures below for computing and searches are too good.
[The journal](what-the-fixes-since-0.9.0-cost.md) has those comparisons.

## Whole experiments

These ran on a virtual machine with 32 hardware threads of a shared AMD EPYC, with `--hosts 2 --placement auto` and seeds 1201 to 1203. The two releases took turns,
and every run is given. In those marked †, other tenants took cores away. [The journal](release-0.9.0-figures.md) names the build, and has the commands of rows without a name.

| measure | name | 0.6.0 | 0.9.0 | limit | target |
| --- | --- | --- | --- | --- | --- |
| corvid-dc, loaded slowdown | `dc` | 5.06, 6.07†, 5.27 | 2.89, 3.06, 3.01 | 0.8 | 2.5 times faster: **missed**, at 1.75 |
| The same beside one busy process | | | 2.99, 3.14, and one† unfinished° | | 1.3 times slower: met when undisturbed |
| corvid-wan, loaded slowdown | `wan` | 1.67, 1.77†, 1.62† | 1.39, 1.38, 1.44 | 0.5 | 1.4 times: **missed**, at 1.20 |
| The same with `--set vars.skew=1.2` | `wan` | 2.16, 2.24, 2.14 | 1.73, 1.77 | 0.5 | 1.4 times: **missed**, at 1.23 |
| corvid-wan, start-up, s | `wan` | 5.37, 5.87†, 5.38† | 3.04, 3.07, 3.19 | | 1.5 times: met, at 1.75 |
| corvid-wan, CPU time a packet, µs | `wan` | 27.0, 28.3†, 26.5† | 22.5, 22.3, 23.2 | | |
| corvid-store with `vars.megabytes=2`, s | `store` | Over 330 | 106, 123†, 106° | 11 for the loaded phase | 2 times: met, at over 3 |
| Ceph with 64 OSDs, s | | 186 on one core | 32, 38° | | 2.5 times: met, at 5 |
| A mesh of 250 nodes, s | | 153 | 98° | | 2 times: **missed**, at 1.6 |
| 128 bulk pairs, CPU seconds a GB | `pairs` | 3.71, 3.73, 4.34 | 3.39, 4.33 | 0.4 | 2 times less: **missed**, with no gain |
| The same with `mtu: 9000` | `pairs` | | 1.59, 1.99 | 0.4 | 6 times less: **missed**, at 2.1 |
| 100 mostly idle guests, against `--cores 1` | | | 1.3 to 1.9 times slower | | 1.15: **missed** |
| A five-guest run, s | `hello` | 0.43 to 0.46 | 0.29 to 0.36 | | No worse: met |
| Trace bytes a packet | `wan`; `dc` | 7.10; 6.77 | 7.27; 7.45 | | Within a tenth: met; on the line |
| `verify`, million packets a second | `wan` | 125, 105†, 98† | 145, 149, 137 | | Within a tenth: met |

The Ceph and mesh rows used simpler scenarios of the same shape as `ceph` and `mesh`, which 0.6.0 can run too. corvid-mesh at 1,000 nodes has not been run to its end.
A mostly idle store in one data centre can gain [only two to three times](../decisions/engine/quiet-promises.md) from more cores.

## Against native

These are the whole command's CPU times on one core of the same machine, divided by those of the same programs on Linux. So the limit is 1.

| measure | name | 0.9.0 | target |
| --- | --- | --- | --- |
| A PostgreSQL connection | `postgresql` | 1.65, 1.93 | 3: met |
| A PostgreSQL transaction | `postgresql` | 1.61, 1.61 | |
| Starting a JVM | `zookeeper` | 2.38, 2.26 | 2.2: **missed** |
| A ZooKeeper request | `zookeeper` | 1.20, 1.24 | |
| Computing for about 8 s in C; Go | | 1.58, 1.46; 1.48, 1.48 | 1.7: met |
| The same in Java | | 1.68, 1.70 | 1.7: on the line |
| The same in Python | | 1.71, 1.82 | 1.7: **missed** |

600 guests of a default Go build have loaded slowdowns of 0.46, 0.60 and 0.63°, against 0.50, 0.79 and 0.59° when position-independent. That meets
the target of at most twice as slow. The command is `benchmarks/runtimes/compare.py go go-pie --seconds 6`. [The journal](figures-of-parts.md) has earlier figures for other programs.

## State and faults

Unless a row says otherwise, these are one or two runs on eight cores of a busy machine. The commands are in `benchmarks/`.

| measure | command | figure | target |
| --- | --- | --- | --- |
| Time lost to a silent host: corvid-wan on 32 cores | `lost_host.py silent 8` | 5.6 s° | 7 s: met |
| The same with 1 GB of changing state | `lost_host.py silent 3` | 6.9, 8.3 s° | 15 s: met |
| Speed left if one of 40 hosts is killed every 8 s | `lost_host.py churn 40` | 61%° | 55%: met |
| Standstill for each unchanged GB | `large_state.py` | 0.003 to 0.015 s° | 0.02 s: met |
| For each changed GB of files; of mapped files | `large_state.py` | 0.02; 0.19 s° | 0.25 s: met |
| Of a heap; a live fork; shared memory | `large_state.py` | 0.18 to 0.31; 0.33 to 0.56; 0.53 to 0.71 s | 0.25 s: **missed** |
| For each GB of a first checkpoint | `large_state.py` | 0.35 to 0.75 s | 0.25 s: **missed** |
| Cost of checkpoints in corvid-wan, on 32 quiet cores | Against `--checkpoint-every 1h` | 9%, 7%, 13% | 7%: **missed** |
| Peak disk against the state, if 1%; 10%; all of it changes | The engine's `images_test` | 2.45; 3.0; 4.1 times | 2.5: **missed** above about 2% |
| Peak disk in a recovery | `large_state.py` | 3.7 times° | 3: **missed** |
| Host memory for a mapped file with `memory: 1GiB` | `large_state.py --memory` | 0.86 GB at 4 GiB; 0.85° at 10 GB, without checkpoints | 1.2 GB: met |

corvid-ceph with 600 OSDs and 150 GB ran on 40 real hosts in 46 minutes. Through a power loss, a destroyed host and a partition it took 51, and ended with the same digest.
Each recovery took 5 to 9 s. Those runs did not use the defaults: they had a `window` of 2 ms, 40 clients and guests pinned to hosts, and left the OSDs' files out of the results.
[The journal](../decisions/cluster/ceph-on-real-hosts.md#the-answer) has the flags.

## Scale

Real hosts were shared virtual machines of four cores, about 2 ms apart, whose speeds differed more than twofold.

| measure | command | figure | target |
| --- | --- | --- | --- |
| corvid-wan on eight real hosts, loaded slowdown | `run wan.yaml --placement spread` | 3.07, 4.67, 3.77; 0.6.0 has 3.52, 4.85, 5.09 | 1.5 times faster: **missed**, at 1.15 |
| Ten cells on 80 real hosts | `run ten-cells.yaml --placement spread` | 11.4; one cell on eight of them has 3.4 to over 8.5 | 1.5 times one cell: **missed**, at 2.8 |
| `verify` of ten cells, against one | `verify` | 16.2 s against 1.5° | 12 times: met |
| `report` of ten cells, on four cores | `report` | 22.6 s | 20 s: **missed** on so few cores |
| Memory for each of 1,000; 3,000; 10,000; 100,000 light guests | `growth.py guests` | 0.36; 0.32; 0.28; 0.26 MB | 0.3 MB: met from 10,000 on |
| An agent's threads in a recovery, at 10, 20 and 40 hosts | `agent_threads.py` | 23, 22, 20° | No growth: met |
| Its connections, at 8, 24 and 48 hosts on a ring | The `AgentCounts` tests | 17, 18, 18 | No growth: **missed** for flat networks |
| Time until an instant is saved, at 256 hosts against 8, on 32 cores | `commits.py hosts` | 3.2 times | 3: **missed** |
| One host beside 999 that only vote, against 39 | `commits.py voters` | 2 to 3 times slower | 1.2: **missed** |
| `resume` after 23 simulated hours, against one | `commits.py resume` | 1.26 times° | 1.5: met |
| The gap between commits after 30 recoveries, against none | `commits.py recoveries` | 1.1 times° | 1.5: met |
| A study of 80 seeds on 40 hosts | | | No slower: not measured |

## Searching

| measure | command | figure | target |
| --- | --- | --- | --- |
| 100 fault schedules of a six-node Valkey cluster, on 32 cores | `run --vary fault_seed=301..400` | 5.6, 4.8, 5.1 s; 0.6.0 has 10.8, 10.6, 9.3 | 2 times faster: **missed**, at 1.9; 1.7 on another machine |
| 80 schedules of a store that starts slowly, against runs from time 0 | `searching.py` | 7.5 times faster° | 7: met |
