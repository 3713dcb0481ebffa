# What the fixes since 0.9.0 cost

Each build took turns with 0.9.0 on a shared virtual machine with 32 threads of an AMD EPYC, with `benchmarks/run --only wan dc --repeats 1 --first-seed 1201`.
The cost of 0.10.0 is within the noise. 0.11.0 makes corvid-dc about 8% slower. It also [checks every load](../decisions/machine/fencing-loads.md) and syncs each run of a study, so the figures of 0.9.0 for computing and searches are too good.
With 0.12.0, corvid-dc was 12% slower in the first pair of runs. Other work held up the machine during the last three runs.

| Figure | Build | 0.9.0 | That build |
| --- | --- | --- | --- |
| corvid-wan, loaded slowdown | 0.10.0, at 92024931 | 1.64, 1.42, 1.58 | 1.56, 1.53, 1.85 |
| corvid-dc, loaded slowdown | 0.10.0, at 92024931 | 3.45, 3.11, 3.78 | 3.19, 3.62, 3.32 |
| corvid-dc, loaded slowdown | 0.11.0, at b9bc10a4 | 2.90, 2.92, 2.79 | 3.14, 3.28, 3.13 |
| corvid-wan, loaded slowdown | 0.12.0, at eaa6f490 | 1.62, 1.59, 2.06 | 1.69, 1.51, 1.92 |
| corvid-dc, loaded slowdown | 0.12.0, at eaa6f490 | 3.44, 3.10, 5.05 | 3.87, 4.76, 5.26 |
| Both experiments with their audits, s | 0.11.0, at b9bc10a4 | 61.1, 61.1, 58.8 | 63.9, 66.2, 63.8 |
