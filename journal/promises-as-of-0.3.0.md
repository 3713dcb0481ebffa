# What release 0.3.0 promised

Every promise of 0.3.0's README, changelog and manual, in a form that can be checked from outside. The list is fixed, so that
later work is held to it, and not to a manual that it has rewritten. [promise-checks.md](promise-checks.md) has the results.

A source is a page of that release's `docs/` unless it says otherwise; *main* is one of the five below. *T* is `--host-timeout`
(5 s by default). *Saved* means before `saved_until_ns`. The last column says whether the seeded trials of that page cover it:
**yes**, **part** (with what they cover) or **no**.

## The five main promises

1. No guest ever reads a clock beyond the simulator's granted horizon. Guest clocks never go backward, including across a restart.
2. Every packet reaches its guest no earlier than its simulated arrival time and at most one window after it.
3. A packet trace or result counts as saved only once it is on disk on two hosts. Saved records survive any single host crash.
4. When a host crashes, pauses or is cut off, global virtual time stops advancing. The run then resumes from the last consistent
   checkpoint or is marked failed, and never reports results with hidden distortion. Guests elsewhere do not perceive the gap.
5. Wall-clock speed may drop arbitrarily. Timing accuracy may not.

## Time and packets

| | promise | source | checked |
| --- | --- | --- | --- |
| P1 | No guest's clock goes back: not between threads, nor across a `kill` and `start`, a recovery or a `resume`. | main, promises, cpu | yes |
| P2 | No guest reads a clock beyond its granted horizon, or later than the instant at which it prints the reading. | main, promises | yes |
| P3 | No packet is delivered before its arrival, or arrives sooner than its path allows. A hop takes latency plus (IP length + 38 bytes) / bandwidth. | main, scenario, engine | yes |
| P4 | No packet is delivered more than one `window` after its arrival; with the default of 0, on its nanosecond. | main, scenario | yes |
| P5 | The trace is what happened. Each packet has one record, with its true size, times and fate, and `delivered` means that the guest's kernel got it. | promises, guest-network | yes |
| P6 | Guests perceive no gap. Whatever happens to hosts, sleeps end on time, the two clocks stay together, and no timeout, election or lease fires for it. | main, promises, guest-kernel | yes |
| P7 | An idle round trip is at least the topology's and at most 10 µs and two windows more (Redis adds 26 µs). A drop-tail queue gives the arrivals and drops that arithmetic does. | promises, accuracy | part: lower bound, and the idle path exactly |
| P8 | `CLOCK_MONOTONIC` starts at 100 s and `CLOCK_REALTIME` at `epoch` plus `clock.offset`. `clock.drift` scales all clocks. Nothing tells a guest the host's time or CPU. | guest-kernel, guest-machine, changelog | part: clocks, `rdtsc`, `rdrand` |
| P9 | TCP follows Linux 6.12, with the timers that tcp.md lists. Goodput and completion times are within 10% of a VM guest's (one incast row is 15% off). | tcp, accuracy | no |
| P10 | Under `modelled`, service times are within about 1.7 times of a real server's. Under `free`, a call costs 500 ns and a clock read 25 ns, and hidden load is warned of. The disk is within 10% of its settings. | accuracy, cpu | no |

## Runs

| | promise | source | checked |
| --- | --- | --- | --- |
| P11 | The digest, output and files depend only on the scenario, the seed and the files read: not on hosts, cores, placement, moves, checkpoints, speed, `trace`, `isolate`, `rewrite_calls`, `core_at` or `--strace`. `cpu: measured` is excepted. | README, commands, records | yes, but not `trace` or `core_at` |
| P12 | Unmodified programs compute what they would on Linux: memory, registers (AVX-512 too, across signals), code that changes, forks, mappings and files keep their contents, also across a restore. | compatibility, translation, guest-machine | part: its own guests, Redis, etcd |
| P13 | A run ends at `duration`, 100 ms after the last awaited exit, or as a failure 100 ms after an exit against `expect`. Status is 0 if completed, 1 if failed or interrupted, 2 for bad input, and agrees with `summary.json`, which gives a reason. | scenario, commands | yes, but not status 2 |
| P14 | No command hangs. A stall costs about one *T*; a run waits at most 12 *T* for lost hosts (24 *T* for slow disks); a stuck guest fails the run after `--stuck-timeout` (120 s). | failure-model | yes, but not stuck guests |
| P15 | Nothing but the agents outlives a command. Workers die with their agent, and stop when the coordinator dies. Local agents end with the command. | promises, cluster | yes |
| P16 | `progress.jsonl` is honest: wall time, `virtual_ns`, `packets` and `saved_until_ns` never decrease, across resumes too, and no more is saved than has happened. `summary.json` is replaced atomically, and its counts match the trace. | cluster, promises | yes |
| P17 | Bad input ends with status 2 before anything starts, and names file, line, key and cause. A folder that holds another run is refused. Unfit hosts (key, build, programs, disk, listed twice) are named. | scenario, commands, cluster | no |

## What is saved

| | promise | source | checked |
| --- | --- | --- | --- |
| P18 | Saved means synced on two hosts: with any one host taken away, even in a power cut of all, `collect` gathers everything before `saved_until_ns`. Lost copies are made again before more is saved. | main, failure-model | yes |
| P19 | Nothing later than `saved_until_ns` is shown in `guests/`, `trace`, `logs` or the summary, unless the run has a single host. | failure-model | yes |
| P20 | Nothing shown is taken back, lost or shown twice, and `saved_until_ns` never goes back. | promises, failure-model | yes |
| P21 | After a failure or an interruption, everything saved still reads and verifies. The results folder is synced before the last summary; after a power loss `resume` or `collect` mends `guests/`. If its disk fails, it keeps what it had. | records, failure-model | yes |
| P22 | A folder holds one history. Rolled-back disks are reported by the first command that meets both; one such disk is harmless. With `cpu: measured`, records are saved only up to the last checkpoint. | failure-model | yes |
| P23 | One coordinator commits at a time. A second that reaches a quorum takes over and the first fails; one that does not disturbs nothing. | failure-model | yes |

## Recovery

| | promise | source | checked |
| --- | --- | --- | --- |
| P24 | A fault of hosts never changes a result: the run ends with the digest, output and files of an undisturbed one, or is marked failed with the cause. | main, failure-model | yes |
| P25 | Among three or more hosts, any one host's crash, pause, cut (one way or both), full or failing disk, lost, damaged or rolled-back data, or dead or stopped worker is survived. Of two, `host0` goes on alone with `copies` 1 and a warning. | failure-model | yes |
| P26 | A silent host with guests stops the clock: nobody runs over 100 ms of virtual time past it in that epoch. | main, failure-model | part: progress and what is saved |
| P27 | A pause or cut shorter than *T* costs no recovery (a cut may last twice as long). Losing a host without guests repeats nothing if two others remain. | failure-model | no |
| P28 | What a recovery repeats is compared with the first time, and a difference fails the run as `repeated differently`. | failure-model | part: it never happens to guests that repeat |
| P29 | Damage to a guest's live files, a VM's disk or the scenario's files in `scratch/` never reaches a guest or the results. | failure-model | yes |
| P30 | A host's file that changes, or differs between hosts, is seen in its first version only, or the run fails and names it. | failure-model | yes |
| P31 | A damaged or removed copy of a log or checkpoint is found (at the next commit, or at a rereading every 2 *T*, and before the end is saved) and made again from the other. | failure-model | yes |
| P32 | A checkpoint that would leave under 24 MiB free is dropped with a warning. A guest that fills its host's disk, or guests that outgrow its memory, are named. Checkpoints go when the run ends. | failure-model, cluster | part: small disks |
| P33 | A lost host that answers again becomes a member at the next recovery or checkpoint, at most a minute later. A host may restart any number of times. `recoveries` and `hosts.json` name the right host. | failure-model, cluster, changelog | no |

## `resume` and `collect`

| | promise | source | checked |
| --- | --- | --- | --- |
| P34 | After Ctrl-C or SIGTERM (a checkpoint, then `interrupted`), or the death of the coordinator or of the whole cluster, `resume` completes the run with the same result. So it does after a failure whose cause is mended. | failure-model | yes |
| P35 | `resume NEW --cluster --run` needs nothing from the old folder. The cluster file may list hosts in another order, without dead ones or with new ones. | failure-model | yes |
| P36 | `resume` does nothing to a run that has ended. Neither it nor `collect` rewrites correct output. | failure-model | yes |
| P37 | `collect` needs no majority, only one sound copy of each log. It exits with 1 if saved records are gone from the hosts that answer. | failure-model | yes |
| P38 | `resume --as-new-run` goes on without a majority if a whole checkpoint is there, under a new id. A try that fails changes nothing. | failure-model | yes |

## Studies, warm-ups and shared clusters

| | promise | source | checked |
| --- | --- | --- | --- |
| P39 | A study has one run and one row of `runs.csv` for each combination, with the digest that the run has alone. A failed run stops no other, and makes the status 1. | studies | yes, but not failed runs |
| P40 | A run that shares a warm-up has the digest and the complete results that it would have had alone. A damaged warm-up is not used. | studies | yes |
| P41 | `resume` of a study keeps finished runs and completes the rest. Runs of another build, scenario or settings never join its table. | studies | part: `resume` |
| P42 | A metric is the stated reduction of the first group of the matching lines, or `null` with a warning. | studies | part: `count`, `max` |
| P43 | An agent serves several runs at once, and they change nothing of each other's. Each run of a study on a cluster has two copies and survives the loss of a host. A booking ends with its command, or 30 s after. | cluster, studies | part: results, not bookings |
| P44 | Spares vote and hold copies, and get guests only while a host is lost. Moves change no result and are not listed as recoveries. | cluster | part: results, and faults during a move |

## Events and picks

| | promise | source | checked |
| --- | --- | --- | --- |
| P45 | From a `kill` to its `start`, or during a `pause`, nothing in the guest runs, and its clocks run on. Overlapping kills or pauses hold until the last ends; a guest started during a pause stays paused. | scenario | yes |
| P46 | A packet for a guest that is off is `guest_off`. A paused NIC keeps 1,024 and the rest are `guest_paused`, as are all if the pause ends in a kill or lasts to the end. A guest that is up loses none so. | guest-network | yes |
| P47 | A partition drops just the packets between its sides (one way, if it says so). `link` and `set` events hold from `at` until `for` ends, and through a restart. | scenario | part: partitions, clock steps |
| P48 | `last_printed` picks the guest that last printed a matching line more than 100 ms before `at`, the last guest in a tie, or nobody with a warning. `for` undoes it for that same guest. | scenario | yes |
| P49 | Ranges and `any` follow from `fault_seed` alone. `summary.json` lists each event as it happened. `signal` reaches each `run` process. | scenario, cluster | part: the list |

## Guests' disks

| | promise | source | checked |
| --- | --- | --- | --- |
| P50 | What a guest synced (by `write` or a mapping), and names made before any later sync, survive a `kill`. So a write that a server acknowledged after syncing is never lost. | guest-files | yes |
| P51 | What a process guest did not sync is lost at a `kill`, unless `disk.writeback` saves it. Writes are never torn or reordered. `/run` and `/dev/shm` never survive. | guest-files | yes |
| P52 | Writes past `disk.size` give `ENOSPC`; with `disk.errors`, syncs give `EIO` and save nothing. Past `memory`, the largest process is killed. | guest-files, prices | part: `disk.size`, `memory` |
| P53 | A guest's writes stay its own, and it cannot reach the real network. What it leaves in its working folder is in `guests/NAME/files/`. | guest-files, scenario | part: files |

## VM guests

| | promise | source | checked |
| --- | --- | --- | --- |
| P54 | All of the above holds for `kind: vm`, with one core and the costs of `cpu: free`. A recovery replays it from its first boot, to the same result. A `kill` loses only what its kernel had not written. | vm-guests | yes: the same checks |

## Reading results

| | promise | source | checked |
| --- | --- | --- | --- |
| P55 | `verify` passes a sound folder, and fails one with damaged records, changed output or files, a wrong summary or two histories. | analysis | yes |
| P56 | `trace` and `logs` give the same rows for every placement and history of faults, and `logs` agrees with `guests/`. They, `verify` and `report` work in mid-run and need no agent. `diff` exits with 1 just when runs differ. | analysis | yes, but not `report` |
| P57 | pcap, `hops`, `links`, filters and `logs --follow` agree with the CSV trace. The sums of `links` are exact for a run that reached its end. | analysis | part: the sums of `links` |
| P58 | Every later release reads format 1, and `collect` reads what earlier releases left on hosts. A results folder can be moved or copied. | records, failure-model | part: moving |

## Security

| | promise | source | checked |
| --- | --- | --- | --- |
| P59 | Every connection is TLS 1.3 with the cluster's key, and nothing is read from a peer without it. Local agents listen only on loopback, with a fresh key. | cluster | part: a wrong key is refused and disturbs nothing |
| P60 | A guest's bug ends only its own process: bad pointers give `EFAULT`, one that is off by a power of two faults, and no system call crashes a worker. Hostile code is not guarded against. | guest-machine, changelog | no |
| P61 | Running needs no root. A guest reads only what the agent's user can. Names in a CSV cannot become formulas, and the report needs no network. | commands, cluster, analysis | no |

## Others

A second reading of the manual found these, which the first had left out.

| | promise | source | checked |
| --- | --- | --- | --- |
| P62 | The two copies are on different machines whenever the members allow. | failure-model | no |
| P63 | A silent host without guests holds the workers too, once it has been silent for a fifth of *T*. | failure-model | no |
| P64 | A host's slow disk slows the clock, and nothing is dropped. A rehearsal that is called off changes nothing, and there is none if a host lacks room for it. | failure-model | part: slow disks, and results after rehearsals |
| P65 | A file that the scenario sends is streamed, held once on each host, and checked block by block. If its original changes or goes, another host's copy is used; if there is none, the run fails and says so. | guest-files, failure-model | part: damaged copies |
| P66 | `resume` needs the build that began the run. No host gets guests in a recovery unless it has every program and library that the run has used. | failure-model, cluster | no |
| P67 | A checkpoint can be restored under any plan, and writes only what has changed. Idle time is skipped. | engine | part: restores under other plans |
| P68 | `status` names the host or guest that holds the clock back. A second Ctrl-C ends a command at once. `logs --follow` exits with 1 if the coordinator was killed. | cluster, failure-model, analysis | no |
| P69 | `--set` and `--vary` change any value. Anchors, merge keys and templates mean what they say, an unknown key at any depth is an error, and the stated limits (100,000 guests, a million routers) can be reached. | scenario, studies | part: a few keys |
| P70 | A packet takes the path of least latency, and equal paths are chosen by its flow. Routes follow a change after `reconverge`. Links never reorder, and `loss`, `jitter`, `ecn`, `access.reorder` and `access.duplicate` act at their stated rates. | scenario, engine | part: the idle path |
| P71 | Background traffic fills the same queues as guests' packets, at its rate, and each link carries what the links before it let through. It is in no trace. | scenario | part: that faults change nothing of it |
| P72 | A guest's uplink never drops: a full one blocks its senders, which take turns. Sockets, `epoll`, pipes and timers behave as on Linux, but for the listed differences. | guest-network | no |
| P73 | A `guest` event changes the disk, CPU, access link or clock for its span, and lasts through a `kill` and `start`. The latest of overlapping changes decides each setting. | scenario | part: clock steps |
| P74 | A process starts 0 to 100 µs after its `start`, and is signalled at its `stop`. A timer expires on its nanosecond. What came due during a pause happens at its end. | scenario, guest-kernel | part: timers |
| P75 | Threads share cores by Linux's rules: no core is idle while a thread that may use it waits, weights follow `nice`, a flood of packets leaves threads half of a core, and under `modelled` a signal waits at most 50 µs for a burst. | cpu | no |
| P76 | Under `modelled`, every loop takes time. Under `free`, a loop that could be interrupted is sliced, at a place that repeats. Two operations whose real costs differ by over three times come out in that order. | cpu, accuracy | no |
| P77 | A small read or sync does not wait for the whole of a large one. A sync that fails or that the power cuts short saves nothing. The page cache is cold after a `kill`, and gives up the pages that have not been used lately. | guest-files | no |
| P78 | Only the names, contents and modes of the hosts' files reach a guest. Times, owners, inode numbers and order are the same on every host, and no guest sees an error of its host's disk. | guest-files | part: errors of the host's disk |
| P79 | A call, socket option or feature that is missing fails with its stated error, and `warnings` names it. The programs that compatibility.md lists run, with the same digest on one host and three. | README, compatibility, guest-network | part: Redis, etcd |
| P80 | A process that crashes leaves a core file that gdb opens, and its stack is shown if it fails the run. Neither that nor `core_at` takes virtual time. | debugging | no |
| P81 | `isolate: true` keeps a guest out of other guests' reach. | guest-machine | no |
| P82 | Any host with Linux 5.11 and an x86-64-v3 CPU will do, and a worker names what its host lacks. | README, guest-machine | no |
| P83 | Changing `kind` is the only edit that makes a guest a VM. Booting takes no virtual time, a running VM's NIC loses nothing, and a key or sysctl that it cannot honour is refused by name. | vm-guests | part: booting and the NIC |
| P84 | A study takes more values of the same keys, starts no more runs once a file of its scenario has changed, and leaves out hosts that do not answer. | studies | no |
| P85 | `trace` and `logs` exit with 1 on damaged records, and `report` gives no figures from them. `verify` names equal files that an edit has changed together, and `collect` makes them again. | analysis, records | no |
| P86 | Shadow's configurations run unchanged, with Shadow's latencies and its layout of output. One warning names the keys that have no effect. | shadow | no |
