# Release 0.9.0 against 0.6.0

Commit 724b5823 took turns with 0.6.0 (0f6e61e3) on a virtual machine with 32 hardware threads of a shared AMD EPYC, which ran
nothing else. Later commits of the release were not measured. The three rounds used seeds 1201, 1202 and 1203, to which nothing
was tuned. Every run is given, in that order. In those marked †, other tenants stole 5 to 14 CPU seconds; in the rest, under 2.
Time ran out in the last round, so some rows have fewer than three runs. Ratios are of medians.

| measure | 0.6.0 | 724b5823 | target |
| --- | --- | --- | --- |
| corvid-wan, loaded slowdown | 1.67, 1.77†, 1.62† | 1.39, 1.38, 1.44 | 1.4 times: **missed**, at 1.20 |
| Its start-up, s | 5.37, 5.87†, 5.38† | 3.04, 3.07, 3.19 | 1.5 times: met, at 1.75 |
| Its whole command, s | 23.4, 24.9†, 23.0† | 18.9, 18.9, 19.4 | |
| Its CPU time a packet, µs | 27.0, 28.3†, 26.5† | 22.5, 22.3, 23.2 | |
| Its trace bytes a packet | 7.10, 7.11, 7.10 | 7.27, 7.26, 7.27 | Within a tenth: met |
| Its `verify`, million packets a second | 125, 105†, 98† | 145, 149, 137 | Within a tenth: met |
| Its loaded slowdown with `--checkpoint-every 1h` | | 1.27, 1.29, 1.28 | Checkpoints cost 7%: **missed**, at 9, 7 and 13% |
| That whole command, s | | 16.6, 16.9, 16.9 | |
| corvid-dc, loaded slowdown | 5.06, 6.07†, 5.27 | 2.89, 3.06, 3.01 | 2.5 times: **missed**, at 1.75 |
| Its start-up, s | 9.40, 10.2†, 9.81 | 6.87, 7.00, 6.89 | |
| Its whole command, s | 61.2, 72.3†, 63.9 | 37.7, 40.1, 39.5 | |
| Its CPU time a packet, µs | 62.4, 71.0†, 64.8 | 41.4, 43.8, 43.3 | |
| Its trace bytes a packet | 6.77, 6.77, 6.77 | 7.45, 7.45, 7.45 | Within a tenth: on the line, at 10.0% |
| Its `verify`, million packets a second | 91, 74†, 78 | 79, 83, 87 | Within a tenth: met |
| corvid-wan with `vars.skew=1.2`, loaded slowdown | 2.16, 2.24, 2.14 | 1.73, 1.77 | 1.4 times: **missed**, at 1.23 |
| Its CPU time a packet, µs | 28.0, 28.0, 27.9 | 28.6, 29.2 | |
| Its trace bytes a packet | 7.26, 7.26, 7.26 | 7.84, 7.84 | Within a tenth: met |
| Five guests, three runs a round, s | 0.44, 0.44, 0.43; 0.45, 0.46, 0.45; 0.45, 0.45, 0.43 | 0.34, 0.35, 0.32; 0.29, 0.30, 0.34; 0.35, 0.33, 0.36 | No worse: met |
| 100 Valkey fault schedules, s | 10.6, 10.8, 11.2 | 6.10, 6.24, and one unfinished at 8, when time ran out | 2 times: **missed**, at 1.7 at best |
| 128 bulk pairs, CPU seconds a GB | 3.71, 3.73, 4.34 | 3.39, 4.33 | 2 times less: **missed**, with no gain |
| The same with `mtu: 9000` | | 1.59, 1.99 | 6 times less: **missed**, at 2.1 |
| Computing in C; Go, times native | | 1.58, 1.46; 1.48, 1.48 | 1.7: met |
| In Java | | 1.68, 1.70 | 1.7: on the line |
| In Python | | 1.71, 1.82 | 1.7: **missed** |
| Starting a JVM, times native | | 2.38, 2.26 | 2.2: **missed** |
| A ZooKeeper request, times native | | 1.20, 1.24 | |
| A PostgreSQL connection, times native | | 1.65, 1.93 | 3: met |
| A transaction; creating and loading the database | | 1.61, 1.61; 3.06, 3.03 | |
| Gossip, by default against `--cores 1`, s | | 6.60 against 5.13 | 1.15 times: **missed**, at 1.29 |

The incast, corvid-dc beside a busy process, corvid-store and the mesh were not run. In the three rounds, the machine's CPUs waited
for their host for 2.1, 28.5 and 8.7 s with 0.6.0, and 0.6, 2.7 and 2.9 s with this release.

## Commands
All but Valkey went through the functions of `benchmarks/suite.py` and `experiment.py`, with `SIMCLOCK` naming each build.

- Corvid, five guests, ZooKeeper and PostgreSQL are `benchmarks/run --only wan dc hello zookeeper postgresql --first-seed 1201`.
- The pairs are `benchmarks/twins/pairs.yaml`, with `--hosts 2 --placement auto`.
- Valkey 9.1.0 has six nodes, three clients, three kills and three partitions. It ran with `--vary fault_seed=1201..1300`, and the next hundred in each round.
- The computing guests format, count and sort words for 7 to 9 s natively. The figure is the whole command's CPU time on one core,
  so shorter programs fare worse. These four, ZooKeeper and PostgreSQL ran at once, each on a core of its own.
- In gossip, 100 guests of a k=8 fat tree each ping a random peer every 100 ms, for 480 virtual seconds.

## Were the answers right?
Outside the Valkey studies, every run succeeded and delivered no packet late. Corvid's clients and the pairs check every reply. Each Corvid run
passed `verify` and had no TCP timeout. Digests were equal with and without checkpoints, and in gossip on both plans. C, Go and Java printed
what they print natively; the Python program prints nothing.

This release completed all of the first 200 Valkey schedules, and Valkey lost writes in 17 and 23 of them. 0.6.0 completed only 93, 96 and 95 of its
hundreds, with losses in 13, 21 and 22. We did not look into why the rest failed.

## Against 0.8.0
corvid-dc was 2.43 in 0.8.0's one undisturbed run, on a machine where 0.6.0 was probably a seventh quicker. Its ratio fell from 1.9 to 1.75. The two releases were never
alternated, so we do not know whether that is a loss.
