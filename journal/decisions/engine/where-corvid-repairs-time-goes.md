# Where corvid-repair's time goes

## The question

Written before the machine was borrowed. **Does corvid-repair run at its full size on the defaults, and where does its time go?** It needs a whole machine for half an hour or more. The largest that we could have
has 32 cores, 64 GiB of memory and 24 GB of free disk. Several smaller ones would not do, since [a data centre on hosts that are 2 ms apart](the-missing-time.md) has a slowdown of 300 to 500 while it is busy.

**It does not fit there,** but [it has since run on a larger one](#the-full-size-to-its-end). The largest size that we ran to its end there has 420 OSDs and 309 GB. Each table is one run with `--hosts 2` and no link-time optimisation, printed by `benchmarks/time_table.py`.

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

## The full size on a machine of 125 GB, which it had to share

A second try, with 0.15.0 on 32 cores, ran beside a dozen compilers, though at a higher priority. We stopped it at 28.1 virtual seconds, a quarter of the way through its load.

| | Starting | Loading | Loading, as the other work grew |
| --- | --- | --- | --- |
| Virtual s | 24.6 | 3.0 | 0.5 |
| Wall s | 216 | 300 | 215 |
| Slowdown | 8.8 | 100 | 397 |
| The limit, s | 60 | 45 | 14 |
| Workers: computing | 31% | 12% | 5% |
| The clock waited for keeping step | under 4% | 32% | 59% |

We had guessed that a higher priority would protect it. It did not: whichever worker has lost its core holds all the others, 45,000 times in each virtual second.
It held 79 GB of memory. Each host had 21 GB of checkpoints, in a chain whose last three links had 5 to 6 GB each, so 0.15.0 would not have kept its checkpoints within 60 GB of disk.

## Two long runs on a quiet machine

Written before the machine was borrowed. **Does corvid-mesh run to its end at 1,000 nodes, and what slowdown has corvid-repair's small size with `random` bytes on eight agents that are 200 µs apart?**
Garage and its native twin also run there, since `calibrate` needs a quiet machine. Each of the two needs all the cores of a quiet machine for longer than a benchmark's run may last, and the section above shows what other work does to such a figure. One machine of 32 cores answers both.
corvid-vms, which needs a quiet machine too, runs there last: undisturbed, and then through a killed host.

Each is one run, on a virtual machine from which the hypervisor took 3 to 26% of the cores.

| Run | Build | Result |
| --- | --- | --- |
| 120 OSDs, `random`, eight agents 200 µs apart | 1424b75f | It passed in 922 s. The slowdown was 10 while calm, 70 to 250 in the load, and about 15 from the loss until healed. But the disk held only 48 MB for each OSD, a fifth of the target's, and more data means more of the slow steps. |
| The mesh of 1,000 | 1424b75f | We stopped it after 20 minutes of running, at 81.5 virtual seconds and 109 million packets, with up to 55 GB of memory. Programs took 70% of the path. Its builder had not yet printed that the cluster was whole, and we do not know what it waited for. |
| corvid-vms | 462bbd98 | The loaded slowdown was 7.8, and the whole command took 97 s. |
| corvid-vms, with the host of all its guests killed at 5.1 s | 462bbd98 | It had the same digest, aa642a48…, and the recovery took 13.3 s. |

Our first try of corvid-vms got only 4.5 cores, and a slowdown near 60. We had paused the mesh beside it, and the likely cause is that a paused run keeps its claim on the cores. The two runs above did not see those claims.

## The full size, to its end

6fc382a4 ran `simclock run examples/corvid/repair.yaml --hosts 2` on 32 cores with 125 GB of memory and 64 GB of free disk, at a raised priority, with no build or test beside it. It passed its three checks with the digest 6d209f65…, over 744 million packets.
The peak was 82 GB of memory and 54 GB of disk. Ceph marked the rack out after 21.5 s and healed after 39.5 s. Requests took 0.90 ms at the median and 2.4 ms at the 99th percentile before the loss, and 0.91 ms and 8.3 s during the repair.

| | Starting | Loading | Before the loss | Until the OSDs are out | While data moves | Reading back | Saving the results | The whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Virtual s | 28.4 | 15.2 | 10.0 | 21.5 | 18.0 | 2.0 | 0.0 | 95.1 |
| Wall s | 254.3 | 625.5 | 78.0 | 195.8 | 464.2 | 50.0 | 22.1 | 1689.7 |
| Slowdown | 8.97 | 41.04 | 7.79 | 9.10 | 25.77 | 25.38 |  | 17.77 |
| The limit, s | 66.6 | 196.0 | 8.7 | 19.0 | 46.6 | 9.2 | 2.5 | 348.5 |
| Half of the workers done, s | 90.6 | 293.7 | 13.3 | 28.5 | 69.5 | 14.5 | 2.8 | 517.5 |
| 90% done, s | 99.9 | 306.5 | 14.1 | 30.9 | 75.8 | 15.8 | 2.8 | 541.4 |
| The last done, s | 126.9 | 313.0 | 16.5 | 40.6 | 77.1 | 16.4 | 2.8 | 572.5 |
| Workers: computing | 28% | 27% | 9% | 9% | 8% | 14% | 1% | 19% |
| Workers: forwarding packets | 1% | 8% | 1% | 1% | 2% | 4% | 0% | 4% |
| Workers: writing records and checkpoints | 2% | 2% | 3% | 1% | 2% | 3% | 97% | 2% |
| Workers: waiting for their own host's | 34% | 35% | 43% | 44% | 44% | 40% | 1% | 39% |
| Workers: waiting for other hosts' workers | 35% | 28% | 44% | 45% | 44% | 38% | 1% | 37% |
| Workers: waiting for the coordinator | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 0% |
| Cores: agents sending, hashing and copying | 2% | 2% | 4% | 3% | 2% | 3% | 5% | 2% |
| Cores: waiting for a disk | 1% | 1% | 5% | 1% | 1% | 1% | 1% | 1% |
| Cores: stolen by a hypervisor | 1% | 0% | 0% | 2% | 6% | 0% | 0% | 2% |
| The clock waited for | programs 59%, kernel 17%, pricing 5%, keeping_step 5% | kernel 39%, programs 32%, network 19%, keeping_step 6% | programs 47%, kernel 22%, keeping_step 15%, network 5% | programs 48%, kernel 21%, keeping_step 19%, network 6% | programs 31%, kernel 29%, keeping_step 28%, network 7% | kernel 49%, programs 26%, network 10%, keeping_step 6% | finishing 100% | programs 38%, kernel 30%, keeping_step 14%, network 11% |
| Of that, for guests | mon 8%, pool 4% |  | osd15 1% | osd15 3% | osd15 1% |  |  | mon 1% |
| Why the last worker was last | Waiting for others | All were about as busy | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others |

**From the loss until healed the slowdown was 16.7, so the target of 15 is missed.** It was 9.1 until the OSDs were out, and about 30 in the six seconds in which most data moved.

From 84.4 to 89.8 virtual seconds little data moved, but the slowdown was 50 to 130, where it was 4 to 10 just before and after. The hypervisor was then taking 12 to 15% of the machine, while three quarters of it were idle. Without that spell the figure would be near 12, but that is an estimate and not a run.
We guessed that sleeping cores woke slowly, and kept all of them awake for 9 s with loops of the lowest priority. The hypervisor then took 24 to 31%, and the run was slower still. So the machine under ours was simply full. Those 9 s are in the figure.

A second run, of 8d8cb121, was to settle it. The hypervisor took 16% of the cores during its load, which then had a slowdown of 91 against 41. We stopped it at 35.5 virtual seconds, after 15 minutes, since it could not have ended in the time that we had the machine.

What stands in the way is unchanged: the workers work for 11% of the repair, and every stall of one core stops them all. The limit for those 39.5 virtual seconds is 66 s, or a slowdown of 1.7.

## The full size, on the code that landed

aa4c7ae4 ran the same command on 32 cores with 125 GB of memory, at the usual priority. A linter and unit tests used three cores at the lowest priority for most of its first ten minutes, and nothing ran beside the repair itself.
It passed its three checks and `verify` with the digest 3a1fe3bc…, over 739 million packets. Sampled every 5 s, the machine's memory grew by at most 91 GB, and its disk by 58 GB. Ceph marked the rack out after 19.8 s, and healed after 37.8 s.
An earlier try [started on busy cores](../../bugs/engine/bug-a-start-on-busy-cores-stays-narrow.md), and was stopped in its load.

| | Starting | Loading | Before the loss | Until the OSDs are out | While data moves | Reading back | Saving the results | The whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Virtual s | 24.7 | 15.6 | 10.0 | 19.8 | 18.0 | 2.2 | 0.0 | 90.3 |
| Wall s | 225.0 | 519.9 | 68.5 | 131.8 | 227.4 | 45.1 | 28.0 | 1245.7 |
| Slowdown | 9.11 | 33.24 | 6.85 | 6.66 | 12.63 | 20.44 |  | 13.79 |
| The limit, s | 56.7 | 148.6 | 7.0 | 14.1 | 30.4 | 8.3 | 8.8 | 274.0 |
| Half of the workers done, s | 78.6 | 225.5 | 10.7 | 21.2 | 48.4 | 13.4 | 10.3 | 409.9 |
| 90% done, s | 88.1 | 238.6 | 11.9 | 22.6 | 51.6 | 14.5 | 10.4 | 427.3 |
| The last done, s | 107.0 | 240.5 | 12.6 | 27.9 | 53.4 | 14.8 | 10.4 | 458.8 |
| Workers: computing | 27% | 25% | 8% | 10% | 12% | 14% | 0% | 20% |
| Workers: forwarding packets | 0% | 7% | 1% | 1% | 2% | 3% | 0% | 4% |
| Workers: writing records and checkpoints | 2% | 2% | 3% | 1% | 2% | 4% | 98% | 3% |
| Workers: waiting for their own host's | 34% | 36% | 44% | 43% | 43% | 40% | 1% | 38% |
| Workers: waiting for other hosts' workers | 36% | 31% | 44% | 44% | 42% | 38% | 1% | 36% |
| Workers: waiting for the coordinator | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 0% |
| Cores: agents sending, hashing and copying | 3% | 3% | 5% | 3% | 3% | 4% | 4% | 3% |
| Cores: waiting for a disk | 1% | 1% | 1% | 1% | 1% | 1% | 2% | 1% |
| Cores: stolen by a hypervisor | 2% | 0% | 0% | 0% | 0% | 0% | 0% | 1% |
| The clock waited for | programs 61%, kernel 16%, pricing 5%, keeping_step 5% | kernel 37%, programs 36%, network 17%, keeping_step 6% | programs 49%, kernel 20%, keeping_step 13%, checkpoints 5% | programs 55%, kernel 21%, keeping_step 13%, network 4% | programs 41%, kernel 38%, keeping_step 10%, network 5% | kernel 43%, programs 31%, network 9%, keeping_step 8% | finishing 99% | programs 43%, kernel 30%, network 9%, keeping_step 7% |
| Of that, for guests | mon 7%, pool 4% |  |  | osd511 3% |  |  |  | mon 1% |
| Why the last worker was last | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others | Waiting for others |

**From the loss until healed the slowdown was 9.5, so the target of 15 is met, and the aim of 5 is not.** It is one run. No change was aimed at this workload since the 16.7 above, so we put the gain down to a machine from which no hypervisor took cores.

The limit for those 37.8 virtual seconds is 44.5 s, or a slowdown of 1.2. Workers work for about 14% of them, there is no long tail, and the clock waits for one guest's program or kernel for over three quarters of the time. So what stands in the way is as before.
