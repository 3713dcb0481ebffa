# Where corvid-repair's time goes

## The question

Written before the machine was borrowed. **Does corvid-repair run at its full size on the defaults, and where does its time go?** It needs a whole machine for half an hour or more. The largest that we could have
has 32 cores, 64 GiB of memory and 24 GB of free disk. Several smaller ones would not do, since [a data centre on hosts that are 2 ms apart](the-missing-time.md) has a slowdown of 300 to 500 while it is busy.

**It does not fit there.** The largest size that we ran to its end has 420 OSDs and 309 GB. Each table is one run with `--hosts 2` and no link-time optimisation, printed by `benchmarks/time_table.py`.

## How to read the tables

The limit is the workers' measured work, shared perfectly among the 32 cores. Workers keep within a lookahead of each other, so all end a phase together. "Done" is therefore when each would have ended it if it had never waited,
and the long tail lies between the 90% and the last. The two hosts share one memory, so a wait for the other's workers is like any other. Workers are sampled every 4 ms, and the cores' shares are Linux's counts.

## Before blocks were stored once: 40 OSDs

Files then took three times their size, so this size was the largest that the disk held: it peaked at 19.7 GB. The build was fca5a22d, which keeps files as 0.14.0 does. 0.14.0 itself does not record what this table needs.
A balancer's mistake, since mended, moved all guests to one host's 16 workers during the load. We kept only the table's first rows.

| | Starting | Loading | Before the loss | Until healed | Reading back | Saving the results | The whole run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Virtual s | 18.2 | 2.4 | 10.1 | 35.6 | 0.3 | 0.0 | 66.6 |
| Wall s | 32.0 | 32.9 | 10.4 | 28.2 | 1.5 | 1.5 | 106.4 |
| Slowdown | 1.76 | 13.81 | 1.02 | 0.79 | 4.95 |  | 1.60 |
| The limit, s | 1.9 | 2.1 | 0.4 | 1.3 | 0.1 | 0.6 | 6.0 |
| Half of the workers done, s | 15.6 | 10.6 | 0.5 | 3.2 | 0.1 | 0.4 | 31.5 |
| 90% done, s | 16.7 | 14.2 | 0.9 | 4.3 | 0.4 | 0.5 | 37.3 |
| The last done, s | 16.7 | 15.5 | 5.1 | 4.5 | 1.1 | 0.5 | 38.5 |
| Workers: computing | 28% | 15% | 7% | 7% | 7% | 3% | 13% |
| Workers: forwarding packets | 0% | 3% | 1% | 1% | 3% | 0% | 2% |
| Workers: writing records and checkpoints | 1% | 2% | 1% | 1% | 5% | 78% | 2% |
| Workers: waiting for their own host's | 24% | 43% | 87% | 78% | 85% | 20% | 59% |

## With the store of blocks: 420 OSDs

It had 28 workers, and passed all its checks with the digest 9db10e0d…, over 379 million packets. Ceph healed in 37 s. Clients' requests took 0.89 ms at the median and 2.4 ms at the 99th percentile before the loss, and 0.90 ms and 8.7 s during the repair.

| | Starting | Loading | Before the loss | Until healed | Reading back | Saving the results | The whole run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Virtual s | 21.3 | 9.7 | 10.2 | 37.1 | 1.7 | 0.0 | 80.0 |
| Wall s | 123.7 | 327.7 | 48.7 | 313.3 | 60.4 | 14.8 | 888.5 |
| Slowdown | 5.80 | 33.89 | 4.78 | 8.44 | 35.20 |  | 11.10 |
| The limit, s | 30.5 | 88.0 | 5.6 | 38.2 | 8.2 | 1.4 | 171.9 |
| Half of the workers done, s | 42.3 | 127.5 | 8.2 | 56.5 | 11.8 | 1.6 | 248.9 |
| 90% done, s | 47.5 | 137.3 | 8.9 | 61.1 | 13.8 | 1.7 | 262.3 |
| The last done, s | 54.1 | 138.4 | 9.6 | 67.4 | 15.0 | 1.7 | 264.2 |
| Workers: computing | 27% | 21% | 8% | 9% | 7% | 1% | 16% |
| Workers: forwarding packets | 1% | 8% | 1% | 1% | 2% | 0% | 4% |
| Workers: writing records and checkpoints | 2% | 3% | 4% | 4% | 6% | 89% | 4% |
| Workers: waiting for their own host's | 35% | 36% | 42% | 42% | 42% | 5% | 39% |
| Workers: waiting for other hosts' workers | 36% | 32% | 44% | 43% | 42% | 5% | 38% |
| Workers: waiting for the coordinator | 0% | 0% | 0% | 0% | 0% | 0% | 0% |
| Cores: agents sending, hashing and copying | 3% | 3% | 3% | 3% | 2% | 5% | 3% |
| Cores: waiting for a disk | 4% | 2% | 2% | 2% | 3% | 2% | 2% |
| Cores: stolen by a hypervisor | 0% | 0% | 0% | 2% | 12% | 1% | 2% |
| The clock waited for | programs 56%, kernel 19%, translating 6%, pricing 5% | kernel 36%, network 26%, programs 26%, checkpoints 5% | programs 45%, kernel 25%, keeping_step 10%, checkpoints 6% | programs 39%, kernel 31%, keeping_step 13%, checkpoints 6% | kernel 33%, keeping_step 23%, programs 17%, network 17% | finishing 99% | programs 35%, kernel 31%, network 13%, keeping_step 9% |
| Of that, for guests | mon 5%, pool 5% |  | osd402 1% | osd402 2% |  |  |  |
| Why the last worker was last | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others |

The machine's memory peaked at 52 GB. From early in the load some checkpoints did not fit on the disk, and the run went on with a warning. The small size took 253 s, against a limit of 26, with a slowdown of 2.2 until it had healed, 14.5 GB of memory and 15 GB of disk.

## The full size, until its memory ran out

We stopped it a quarter of the way through its load, with 62.6 of 62.9 GB in use. It had met no bug.

| | From the start | Loading | The whole run |
| --- | --- | --- | --- |
| Virtual s | 24.5 | 3.8 | 28.3 |
| Wall s | 441.7 | 181.7 | 623.4 |
| Slowdown | 18.03 | 48.23 | 22.05 |
| The limit, s | 111.9 | 53.4 | 165.3 |
| Half of the workers done, s | 154.6 | 78.8 | 233.2 |
| 90% done, s | 167.5 | 82.9 | 244.8 |
| The last done, s | 211.3 | 84.3 | 291.5 |
| Workers: computing | 28% | 23% | 27% |
| Workers: forwarding packets | 1% | 7% | 2% |
| Workers: writing records and checkpoints | 1% | 5% | 2% |
| Workers: waiting for each other | 34% | 35% | 34% |
| Workers: waiting for other hosts | 36% | 31% | 34% |
| Workers: waiting for the coordinator | 0% | 0% | 0% |
| Cores: agents sending, hashing and copying | 2% | 1% | 2% |
| Cores: waiting for a disk | 1% | 3% | 1% |
| Cores: stolen by a hypervisor | 19% | 1% | 14% |
| The clock waited for | programs 61%, kernel 16%, keeping_step 5%, pricing 5% | kernel 35%, programs 27%, network 26%, checkpoints 6% | programs 51%, kernel 21%, network 10%, keeping_step 5% |
| Of that, for guests | mon 5%, pool 2% |  | mon 4%, pool 1% |
| Why the last worker was last | Waiting for others | Waiting for others | Waiting for others |

Its start had 145 s at one instant, as the pool was made and every OSD computed. Each host had 1.1 GB of live blocks for about 150 GB written, and a checkpoint of 7.2 GB. By the 420, we estimate that the whole needs 75 GB of memory and half an hour,
with a slowdown of 12 in the repair. Whether 60 GB of disk holds its checkpoints is not known.

## What stands in the way

**The workers mostly wait, and there is no long tail.** Their totals are even: the last did 6% more than the median. Yet they work for only 24% of the time, and for 14% in the repair, because in each 22 µs of virtual time a few guests have all the work
and the rest must wait for them. The clock was at some worker's own work for over 85% of the run. So more cores or better dealing gain little. What is left is cheaper steps, and a rule that lets guests run further ahead.

We had expected the disks to hold the load back. They took 2% of the cores' time, while forwarding packets took 26% of the load's critical path.
