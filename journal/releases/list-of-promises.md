# The list of promises

Every promise of the README and the manual of 0.9.0, in a form that can be checked from outside. A number never changes its subject, and
[the last section](#what-was-weakened) records each weakening, so that later work is not held merely to a manual that it has rewritten.
P1 to P86 date from 0.3.0, P87 to P92 from 0.6.0, P93 to P111 from 0.7.0, P112 to P129 from 0.8.0, and P130 to P133 from 0.9.0. P134 to P197 are set aside for a finer list of 0.9.0, and [P198 on](#new-in-0140) date from 0.14.0. [promise-checks.md](promise-checks.md) has the results.

A source is a page of `docs/`, its `guides/` or its `internals/`; *main* is one of the five below. *0.8.0* marks a promise of which
[some part is stated only by that release's manual](#in-090), and still binds. *T* is `--host-timeout`
(5 s by default). *Saved* means before `saved_until_ns`. The last column says whether the seeded trials of that page cover it:
**yes**, **part** (with what they cover) or **no**. The known issues of the README and of limits.md are exceptions to this list.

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
| P1 | No guest's clock goes back: not between threads, nor across a `kill` and `start`, a recovery or a `resume`. | main, promises | yes |
| P2 | No guest reads a clock beyond its granted horizon, or later than the instant at which it prints the reading. | main, promises | yes |
| P3 | No packet is delivered before its arrival, or arrives sooner than its path allows. A hop takes latency plus (IP length + 38 bytes) / bandwidth. | main, promises, scenario | yes |
| P4 | No packet is delivered more than one `window` after its arrival; with the default of 0, on its nanosecond. | main, promises, scenario | yes |
| P5 | The trace is what happened. Each packet has one record, with its true size, times and fate, and `delivered` means that the guest's kernel got it. | promises, analysis | yes |
| P6 | Guests perceive no gap. Whatever happens to hosts, sleeps end on time, the two clocks stay together, and no timeout, election or lease fires for it. | main, promises, guest-kernel | yes |
| P7 | An idle round trip is at least the topology's and at most 10 µs and two windows more at the default `receive_delay`, apart from what programs compute. A drop-tail queue gives the arrivals and drops that arithmetic does. | promises | part: lower bound, and the idle path exactly |
| P8 | `CLOCK_MONOTONIC` starts at 100 s and `CLOCK_REALTIME` at `epoch` plus `clock.offset`. `clock.drift` scales all clocks. Nothing tells a guest the host's time, nor its CPU unless it has `cpu: measured`. | guest-kernel, cpu | part: clocks, `rdtsc`, `rdrand` |
| P9 | TCP follows Linux 6.12, with the timers that guest-network.md lists. Goodput and completion times are within 10% of a VM guest's. | promises, guest-network, accuracy | no |
| P10 | Under `modelled`, service times are within about 1.7 times of a real server's, and every loop takes time. Under `free`, a call costs 500 ns and a clock read 25 ns, and hidden load is warned of. | accuracy, cpu | no |
| P70 | Packets take the path of least latency, chosen among equals by flow. Links never reorder. `loss`, `jitter`, `ecn`, `reorder` and `duplicate` act at their rates. | scenario | part: the idle path |
| P71 | Background traffic fills the same queues as guests' packets, at its rate, and is in no trace. | scenario | part: faults change none |
| P72 | A full uplink blocks its senders in turn. Sockets, `epoll`, pipes and timers are as on Linux, but for the listed differences. | guest-network | no |
| P74 | A process starts 0 to 100 µs after `start`, and is signalled at `stop`. A timer expires on its nanosecond, or at the end of a pause. | scenario, guest-kernel | part: timers |
| P75 | Threads share cores by Linux's rules, and under `modelled` a signal waits at most 50 µs. | cpu | no |
| P76 | Operations whose real costs differ by over three times come out in that order. Under `free`, a loop that could be interrupted is sliced, at a place that repeats. | cpu, accuracy | no |
| P98 | A guest's protocols get a packet once a core has taken it in, and never sooner than `receive_delay` after its delivery. | guest-network | part: the lower bound, for datagrams |
| P99 | No packet is longer than `network.mtu`, and TCP fills it, in both kinds of guest. | scenario, guest-network | yes |
| P110 | A figure in `/proc` for the cache, the disk or waiting is counted, or left out. | guest-files, cpu | no |

## Runs

| | promise | source | checked |
| --- | --- | --- | --- |
| P11 | The digest, output and files depend only on the scenario, the seed and the files read: not on hosts, cores, placement, moves, checkpoints, speed, `trace`, `isolate`, `rewrite_calls`, `core_at` or `--strace`. `cpu: measured` is excepted. | README, promises, results | yes, but not `trace` or `core_at` |
| P12 | Unmodified programs compute what they would on Linux: memory, registers, code that changes, forks, mappings and files keep their contents, also across a restore. | limits, translation, guest-machine | part: its own guests, Redis, etcd |
| P13 | A run ends at `duration`, 100 ms after the last awaited exit, or as a failure 100 ms after an exit against `expect`. Status is 0 if completed, 1 if failed or interrupted, 2 for bad input, and agrees with `summary.json`, which gives a reason. | scenario, commands | yes, but not status 2 |
| P14 | No command hangs. A stall costs about one *T*, a wrong MTU three, a stalled tunnel five. A run waits 12 *T* for lost hosts, 24 for slow disks, and 96 at most for a host that does not vote. A stuck guest fails the run after `--stuck-timeout`. | promises, when-hosts-fail, recovery | part: not MTUs, tunnels or stuck guests |
| P15 | Nothing but the agents, and a detached run until its end, outlives a command. Workers die with their agent, and stop when the coordinator dies. Local agents end with the command. | promises, cluster | yes |
| P16 | `progress.jsonl` is honest: its first four keys never decrease, across resumes and power cuts too, and no more is saved than has happened. `summary.json` is replaced atomically, and its counts match the trace. | results, promises | yes |
| P17 | Bad input ends with status 2 before anything starts, and names file, line, key and cause. So do a used folder, a flag that has no effect, and unfit hosts (key, build, programs, kernel, disk, listed twice). | scenario, commands, cluster, limits | no |
| P68 | `status` names what holds the clock back. A second Ctrl-C ends a command at once. | commands | no |
| P69 | `--set` and `--vary` change any value. Anchors and templates mean what they say, and the stated limits can be reached. | scenario, limits | part: a few keys |
| P79 | What is missing fails with its stated error and a warning. The programs of examples.md run. | limits, guest-kernel, examples | part: Redis, etcd |
| P80 | A crash leaves a core file that gdb opens. Neither that nor `core_at` takes virtual time. | debug-a-guest | no |
| P82 | Any host with Linux 5.11 and an x86-64-v3 CPU will do. Guests run on the largest group that behaves alike, and the others vote and keep copies. | limits, cluster | no |
| P86 | Shadow's configurations run unchanged, with its latencies and layout of output. | shadow | no |
| P107 | A guest with an `image` takes nothing from the hosts, and has one digest on any of them. Its layers, user, mounts and volumes mean what they do in Docker. An image that is damaged, climbs out or holds a key is refused before the run. | images | part: a folder as the image, through hosts' faults |
| P108 | A Compose file runs as it is. Each key has its meaning, or is named in a warning or refused. | compose | no |
| P130 | A volume passes from a service that has completed to those that wait for it. An OCI archive without the digest that `image@sha256:` names is refused. | compose, images | no |
| P109 | `io_uring` works in a process guest as in Linux 6.1, but for the listed operations, and at the cost of the same calls. | guest-kernel | part: linked writes, syncs and reads, and timeouts, through restores |

## What is saved

| | promise | source | checked |
| --- | --- | --- | --- |
| P18 | Saved means synced on two hosts: with any one host taken away, even in a power cut of all, `collect` gathers everything before `saved_until_ns`. Lost copies are made again before more is saved, and `copies` is 1 while the hosts are known to lack one. | main, promises, commits | yes |
| P19 | Nothing later than `saved_until_ns` is shown in `guests/`, `trace`, `logs` or the summary, unless the run has a single host. | promises | yes |
| P20 | Nothing shown is taken back, lost or shown twice, and `saved_until_ns` never goes back. | promises | yes |
| P21 | After a failure or an interruption, everything saved still reads and verifies. The results folder is synced before the last summary; after a power loss `resume` or `collect` mends it. If its disk fails, it keeps what it had. | promises, results; 0.8.0 | yes |
| P22 | A folder holds one history. Rolled-back disks are reported by the first command that meets both; one such disk is harmless. With `cpu: measured`, records are saved only up to the last checkpoint. | promises, when-hosts-fail | yes |
| P23 | One coordinator commits at a time. A second that reaches a quorum takes over and the first fails; one that does not disturbs nothing. | promises, recovery | yes |
| P62 | The two copies are on different machines whenever the members allow, and then a third of the list of hosts apart where there is room, also after a recovery. | cluster, commits | no |
| P87 | A last copy is mended from its parity: any two blocks of 4 KiB, or any run of 64 KiB, in each MiB. Bad parity harms no sound copy, and is made again. | README, commits | part: bad parity |
| P88 | With every `vote` lost, `collect` still has all that was saved, and `resume` never starts again over it. | commits; 0.8.0 | part: one vote |
| P89 | `resume` and `collect` remove nothing that they cannot replace, keep what the user added, write through no link, and leave a `cp -al` backup as it was. A folder that is moved under a command gets no more writes. | results; 0.8.0 | no |
| P93 | Until a run has ended, hosts that have no sound copy of a log get it back from the results folder, also with `cpu: measured`. | promises, commits | yes |
| P94 | `machines_with_copies` says how many machines hold the copies, and the command says when that is one. | cluster, results | part: local hosts |
| P95 | Another log's frames count as damage, and are never shown. | commits | no |
| P96 | One command at a time writes a results folder or a study, and one agent uses a data folder, also between machines whose locks reach each other. | results; 0.8.0 | part: one machine |
| P113 | Copies lie in different racks, also after a repair, or a warning says so. All that is saved outlasts any one rack, and the run goes on if that had fewer than half of the hosts. | cluster, when-hosts-fail | yes, but not in studies |
| P114 | With `copies: 3`, saved means synced on three hosts while the run has three. Of five or more, any two may be lost at once. | promises, when-hosts-fail | yes |
| P123 | Though only seven clerks sync most ledgers, any hosts that have all the files can prove all that is saved. If every clerk forgets a commit, any other voter shows that. | commits | part: up to 11 hosts, and not the loss of every clerk |

## Recovery

| | promise | source | checked |
| --- | --- | --- | --- |
| P24 | A fault of hosts never changes a result: the run ends with the digest, output and files of an undisturbed one, or is marked failed with the cause. | main, promises | yes |
| P25 | Among three or more hosts, any one host's crash, pause, cut (one way or both), full or failing disk, lost, damaged or rolled-back data, or dead or stopped worker is survived. Of two, `host0` goes on alone with `copies` 1 and a warning. | when-hosts-fail | yes |
| P26 | A silent host stops the clock: nobody runs over 100 ms of virtual time past it in that epoch. P63: so does one without guests. | main, promises | part: hosts with guests |
| P27 | A pause or cut shorter than *T* costs no recovery (a cut may last twice as long). Losing a host without guests repeats nothing if two others remain. | when-hosts-fail, recovery | no |
| P28 | What a recovery repeats is compared with the first time, the end and guests' files too, and a difference fails the run as `repeated differently`. What was never saved does not bind a `resume`. | promises | part: it never happens to guests that repeat |
| P29 | Damage to a guest's live files, a VM's disk or the scenario's files in `scratch/` never reaches a guest or the results. | commits | yes |
| P30 | A host's file that changes, or differs between hosts, is seen in its first version only, or the run fails and names it. P66: guests move on from a host that lacks it, and `resume` needs the first build. | cluster, recovery | yes, but not builds |
| P31 | A damaged or removed copy of a log, a checkpoint or a sent file is found (at the next commit, or at a rereading every 2 *T*) and made again. If a piece of the checkpoint is lost everywhere, the run repeats from time 0. | commits, recovery | yes, but not that repeat |
| P32 | Plans keep within each host's memory and disk. A checkpoint that does not fit is dropped with a warning, and a run that does not fit fails and says why. Checkpoints go when the run ends. | cluster | part: small disks |
| P33 | A lost host that answers again becomes a member without a restore, at most a minute later, and gets guests at the next checkpoint if a plan would use it. `recoveries` and `hosts.json` name the right host. | when-hosts-fail, recovery, results; 0.8.0 | part: its copies count |
| P64 | A slow disk slows the clock, and nothing is dropped. A rehearsal that is called off changes nothing. | commits, recovery | part: results |
| P65 | A sent file is held once on each host and checked by block. If its original changes or goes, a host's copy is used, or the run fails and says so. | guest-files, when-hosts-fail | part: damaged copies |
| P67 | A checkpoint can be restored under any plan, and writes only what has changed. | checkpoints | part: restores |
| P90 | If the cluster splits, one side goes on if the coordinator reaches a quorum and a copy of each file there. | when-hosts-fail, recovery | part: one host's cuts |
| P112 | A lost host or worker takes only that host's guests back to the checkpoint, but in the listed cases. Nothing more is saved until they have sent again all that others had heard. After a fault in the replay, all guests go back. | recovery | part: results, not who goes back |
| P131 | Guests that outgrow their host are moved, which changes no result. | cluster | part: disks |
| P115 | `hosts add` and `hosts drain` return once the change is made, cost no recovery, and are remembered by `resume`. A drained host holds nothing that the run needs, and has handed over if it was coordinating. | cluster | yes |
| P116 | SIGTERM drains an agent from all its runs, and it then exits with 0. One that cannot be spared stays. It is taken back when it starts again. | cluster; 0.8.0 | part: one run, which can spare it |
| P117 | A detached run survives the loss of any one of three or more machines, its coordinator's too, and goes on by itself after all have restarted. `attach` needs only the id, keeps P16 to P21, and ends as `run` would. | cluster, commands | yes |
| P118 | `stop` interrupts a detached run, which stays so until a `resume`. Ending `attach` changes nothing. `resume` takes a running run back. | cluster, commands | yes |

## `resume` and `collect`

| | promise | source | checked |
| --- | --- | --- | --- |
| P34 | After Ctrl-C or SIGTERM, or the death of the coordinator or of the whole cluster, `resume` completes the run with the same result, once a quorum had joined it. The first two wait up to 20 s for a checkpoint, and say so. So it does after a failure whose cause is mended. | when-hosts-fail, limits; 0.8.0 | yes |
| P35 | `resume NEW --cluster --run` needs nothing from the old folder. The cluster file may list hosts in another order, without dead ones or with new ones. | when-hosts-fail | yes |
| P36 | `resume` only audits a run that has ended, and exits with 1 if its records fall short. Neither it nor `collect` rewrites correct output. | commands; 0.8.0 | yes |
| P37 | `collect` needs no majority, only one sound copy of each log. It shows only what was committed, and exits with 1 if saved records are gone from the hosts that answer. | when-hosts-fail, commands | yes |
| P38 | `resume --as-new-run` goes on without a majority, under a new id: from a whole checkpoint, or from time 0 if the run repeats. The hosts are refilled first. A try that fails changes no result, and is removed from the hosts unless one is out of reach or a ledger was proposed. If the folder lacks a log too, `copies` is 1 until it has been recorded again. | when-hosts-fail; 0.8.0 | yes |
| P119 | `resume` in the run's own folder reads only what follows the bookmark. Earlier records and output are still checked and mended, and losing the bookmark costs only time. | 0.8.0 only | part: results, not what is read |

## Studies, warm-ups and shared clusters

| | promise | source | checked |
| --- | --- | --- | --- |
| P39 | A study has one run and one row of `runs.csv` for each combination, with the digest that the run has alone. A failed run stops no other, and makes the status 1. | studies | yes, but not failed runs |
| P40 | A run that shares a warm-up has the digest and the complete results that it would have had alone. A damaged warm-up is not used. | studies | yes |
| P41 | `resume` of a study keeps finished runs and completes the rest. Runs of another build, settings or input, the hosts' files included, never join its table. | studies | part: `resume` |
| P42 | A metric is the stated reduction of the first group of the matching lines, or `null` with a warning. A number that may be cut short is left out, and a whole one keeps 64 bits. | studies; 0.8.0 | part: `count`, `max` |
| P43 | An agent serves several runs at once, and they change nothing of each other's. Each run of a study on a cluster has two copies and survives the loss of a host. A booking ends with its command, or 30 s after. | cluster, studies; 0.8.0 | part: results, not bookings |
| P129 | An agent's threads do not grow with the number of hosts. | 0.8.0 only | no |
| P44 | Spares vote and hold copies, and get guests only while a host is lost. Moves change no result and are not listed as recoveries. | cluster | part: results, and faults during a move |
| P84 | A study takes more values of the same keys, can be moved, replaces no file but its own, and leaves out hosts that do not answer or that differ. | studies; 0.8.0 | no |
| P120 | A run `--from` a saved state has the digest and the complete results of one from time 0. Another scenario, file or build is refused, and a state that cannot serve is not used. | studies | part: the same scenario, on a cluster with faults |
| P124 | The `verdict` is `passed` just if the run completed and every check passed, and otherwise the status is 1. A check that cannot be made has failed. No kill loses an assertion. | studies | no |
| P133 | A check's command with an unquoted shell operator is refused. In `junit.xml`, a run that has not ended is `skipped`. | studies | no |
| P125 | The events that `events` prints give the same digest. | studies | no |
| P126 | `shrink` writes a scenario that fails in the same way, and that no single one of its steps makes smaller. It is the same on any number of cores. | studies | no |

## Events and picks

| | promise | source | checked |
| --- | --- | --- | --- |
| P45 | From a `kill` to its `start`, or during a `pause`, nothing in the guest runs, and its clocks run on. Overlapping kills, crashes or pauses hold until the last ends; a guest started during a pause stays paused. | events | yes |
| P46 | A packet for a guest that is off is `guest_off`. A paused NIC keeps 1,024 and the rest are `guest_paused`, as are all if the pause ends in a kill or lasts to the run's end. A guest that is up loses none so. | guest-network; 0.8.0 | yes |
| P47 | A partition drops just the packets between its sides. `link` and `guest` events hold from `at` until `for` ends, and through a restart. P73: the latest of overlapping ones decides each setting. | events | part: partitions, clock steps |
| P48 | `last_printed` picks the guest that last printed a matching line more than 100 ms before `at`, the last guest in a tie, or nobody with a warning. `for` undoes it for that same guest. | events; 0.8.0 | yes |
| P49 | Ranges and `any` follow from `fault_seed` alone. `summary.json` lists each event as it happened. `signal` reaches each `run` process. | events, results | part: the list |
| P102 | A guest with `after` starts 100 ms plus its `delay` after the guests that it names have started, are `ready` or have completed, and never sooner. | events | part: the three kinds of `ready` |
| P103 | An event with a `when` happens 100 ms plus its `delay` after its cause (1 ns more with a `window`), on any number of hosts. One that never does is warned of. | events; 0.8.0 | part: `printed`, for kills, pauses and partitions |
| P132 | An event with `when` and the same with `at` give one digest if their packets and output are equal. | results, records | no |
| P104 | A `crash` ends a guest's processes and keeps its kernel, so unsynced writes stay. They start again when its `for` ends. | events | yes |
| P105 | `restart` starts a process again after 100 ms, and twice as long each time, up to a minute. | events | part: the first waits |
| P106 | An `exec` runs its command once, at its instant, unless the guest is off. | events | part: guests that are on |
| P111 | Host names, aliases and fixed addresses resolve in every guest, and a new address from the instant of its start. `dns` fails look-ups at its rates. | scenario, events | no |

## Guests' disks

| | promise | source | checked |
| --- | --- | --- | --- |
| P50 | Pages that a guest synced (by `write` or a mapping), and names made before any later sync, survive a `kill`. So a write that a server acknowledged after syncing is never lost. | guest-files | yes |
| P51 | What a process guest did not sync is lost at a `kill`, unless `disk.writeback` saves it, ext4 would have written it early and a later sync commits, or `crash: torn` keeps it. Without `torn`, a page is never torn. `/run` and `/dev/shm` never survive. | guest-files | yes |
| P52 | Writes past `disk.size` give `ENOSPC`; with `disk.errors`, syncs give `EIO` and save nothing, and `failed_sync` says whether a second one can. Past `memory`, the process that holds most is killed. | guest-files, cpu | part: `disk.size`, `memory` |
| P53 | A guest's writes stay its own, and it cannot reach the real network. What it leaves in its working folder is in `guests/NAME/files/`. | guest-files, guest-network, results | part: files |
| P77 | The disk keeps to its settings. A small request does not wait for all of a large one. The cache is cold after a `kill`. | guest-files | no |
| P78 | Only the names, contents and modes of the hosts' files reach a guest, and never an error of its host's disk. | guest-files | part: errors |
| P100 | Under `crash: torn`, a `kill` keeps or loses each unsynced sector. What a sync has confirmed is never torn, and nothing appears that was not written. | guest-files | part: what was synced, and what appears |
| P101 | `corrupt` flips just the bits that `summary.json` lists, at its instant, and they outlast a `kill`. They follow from `fault_seed`. | guest-files | part: guests that are on |
| P128 | A mapped file may be larger than its cache. Every mapping, `read` and `write` of it sees the same bytes, also across a restore. | guest-files | part: a guest's own file |

## VM guests

| | promise | source | checked |
| --- | --- | --- | --- |
| P54 | All of the above holds for `kind: vm`, with one core and a process guest's prices. A recovery replays it from its first boot, to the same result. A `kill` loses only what its kernel had not written. | vm-guests | yes: the same checks |
| P83 | A guest with default settings needs only `kind` changed. Booting takes no time, its NIC loses nothing, and what it cannot honour is refused by name. | vm-guests | part: booting, the NIC |

## Reading results

| | promise | source | checked |
| --- | --- | --- | --- |
| P55 | `verify` passes a sound folder, and fails one with damaged records, changed output or files, a wrong summary or metric, or two histories. P85: `trace` and `logs` fail on damage to the tapes that they read. | analysis; 0.8.0 | yes, but not P85 |
| P56 | `trace` and `logs` give the same rows for every placement and history of faults, and `logs` agrees with `guests/`. They, `verify` and `report` work in mid-run and need no agent. `diff` exits with 1 just when runs differ. | analysis | yes, but not `report` |
| P57 | pcap, `hops`, `links`, filters and `logs --follow` agree with the CSV trace. The sums of `links` are exact for a run that reached its end. | analysis | part: the sums of `links` |
| P58 | Every later release reads format 1, and `collect` reads what earlier releases left on hosts. A results folder can be copied, and moved between commands. | earlier-formats, results | part: moving |
| P91 | The digest covers every packet's bytes, times and final fate, and all output with its times. | results, records | no |
| P121 | Usage has a row for each guest and 100 ms in which it used anything. The rows are the same for every placement and history of faults, and are in no digest. | analysis, results | part: that they are the same |
| P122 | `profile` changes nothing in the folder, and prints nothing unless its replay is as recorded. Its weights on the CPU add up to `cpu_ns`. | profiling; 0.8.0 | part: the weights, after hosts' faults |

## Security

| | promise | source | checked |
| --- | --- | --- | --- |
| P59 | Every connection is TLS 1.3 with the cluster's key, which must come from `keygen`, and nothing is read from a peer without it. Local agents listen only on loopback, with a fresh key. | cluster; 0.8.0 | part: a wrong key is refused and disturbs nothing |
| P60 | A guest's bug ends only its own process: bad pointers give `EFAULT`, and a store faults if its pointer is off by a power of two or leads into the first 4 GiB. P81: `isolate` keeps a guest out of the others' reach. Hostile code is not guarded against. | limits, guest-machine; 0.8.0 | no |
| P61 | Running needs no root. A guest reads only what the agent's user can. Names in a CSV cannot become formulas, and the report needs no network. | commands, cluster, analysis; 0.8.0 | no |
| P92 | Guests can read no key, unless it is compressed or encoded, and no agent's `runs`, and a scenario that sends a key is refused. An agent refuses a data folder that others could change. | cluster | no |
| P97 | `records/`, `guests/` and the hosts' `runs` are closed to other users until their owner opens them. A scenario's files keep their permission bits. | results | no |
| P127 | Only `run`, `resume`, `attach` and `shrink` run a check's command. | studies | no |

## New in 0.14.0

Here the last column is about [the drill](promise-checks.md#0140). *By hand* means one try on real agents.

| | promise | source | checked |
| --- | --- | --- | --- |
| P198 | A host is its disk. Hosts that swap addresses keep their racks, and join again by themselves. | cluster | yes |
| P199 | No disk gets a rack from another. An empty disk has only the rack that its agent states, or that a user names for it afterwards. | promises, cluster | yes |
| P200 | In a run with racks, a host with no sure rack counts as no second rack, and the run warns of it. | promises, cluster | by hand |
| P201 | Two sources that disagree about a rack are refused. A line of a cluster file that is not heeded is warned of. | cluster | by hand |
| P202 | A copy of a host's disk is refused while the original answers. | cluster | by hand |
| P203 | What `collect` and `attach` call saved outlasts any one host. If only one host can prove it, `copies` is 1. | promises, commits | part: `collect` without each host or rack gets what `attach` has called saved |
| P204 | `resume` does not go on from one of two hosts that has restarted, unless the results folder agrees with its disk. | promises, when-hosts-fail | no |
| P205 | `passed` needs each reporter to have run once to its exit, or to have printed its `done` line in its last life. Every server must have started, and not be left failed. Otherwise the verdict is `inconclusive`, with status 1. | promises, checks | part: `done` through kills and hosts' faults; no run that was cut short passes |
| P206 | `shrink` and `--stop-on-failure` never take an inconclusive run for a failure, and a study never takes another's run for its own. | checks, studies | no |
| P207 | Each disk of a guest has its own journal, so a sync on one saves nothing on another. | disks | yes, in both kinds |
| P208 | A raw device keeps a write through a kill just if it was flushed, even with `O_DIRECT`. | disks | part: not `crash: torn` |
| P209 | An event that makes a disk worse either meets a request, or is counted in `missed_events`. | disks | no |
| P210 | Requests in sequence merge, so a disk reaches its `bandwidth`. | disks | no |
| P211 | `{at: ROUTER}` stands for just the guests at that router. | events | part: a `kill` of a named rack |
| P212 | While a router is down, its guests reach nobody. No other packet is lost, and routes follow after `reconverge`. | events, packets | part: a router with no way round it |
| P213 | A partition with `ports` drops just the packets between its sides that have one of those ports. | events, packets | yes, for TCP and UDP |
| P214 | A guest's threads use at most its `quota` in each period. | cpu | no |
| P215 | With a new `image`, all that the guest has written stays, and the rest is the new image's. After `disk: empty`, its disks are as before its first boot. | events | no |
| P216 | `peak_memory_bytes` counts every process and VM of a host, and each shared page once. | results | no |
| P217 | A process in a sync on a stalled disk cannot die until the disk answers, and keeps its ports and locks. | guest-files | no |
| P218 | Root in a VM cannot set, slew or warp a clock, so P1 holds there too. | promises | no |
| P219 | Every TTL runs out, unless the network has `long_paths`. | scenario | no |

## New in 0.15.0

The model that listed these wrote none of their code. The last column says what checks them, apart from their writers' own tests.

| | promise | source | checked |
| --- | --- | --- | --- |
| P220 | Guests' files count as saved once they are on two hosts, whether or not they are in the folder. Only `discard` removes them. | promises | the storm's audit, and the drill for files that reach the folder |
| P221 | A check's command is inconclusive if the default left out a file of its guests. | checks | no |
| P222 | Two different blocks are taken for one with a chance of about 2^-127, whatever bytes guests choose. | blocks | by reading |
| P223 | A fault of one guest's disk leaves other guests' equal blocks alone. | blocks | no |
| P224 | Hosts remove records only once `copies` folders, on machines of different names, have been checked and synced. | cluster | part: the storm, for one folder |
| P225 | A run drains a lost host by itself, but never below three hosts, or five with `copies: 3`. | cluster | the storm |
| P226 | Of the runs that share an agent, only the one that is furthest over its booking gives way. | cluster | no |
| P227 | A copy of a host's data folder gets no rack that was named for the original. | cluster | the storm |

## New in 0.16.0

The model that listed these wrote none of their code, but for [its mends](promise-checks.md#0160) of P247 and P252. The last column says what checks them, apart from their writers' own tests.

| | promise | source | checked |
| --- | --- | --- | --- |
| P228 | A move, a drain or an addition repeats no work. It restarts no worker of a host that stays, provided that virtual time has advanced since the last move or recovery, and that each host has room for its arriving guests beside its present ones. | cluster, moves | part: the drill, for the result and not for the work |
| P229 | When hosts are lost together, only their own guests are repeated, unless the run has `cpu: measured` or a replay cannot be made. | moves, recovery | part: etcd through a lost rack, by the summary's count |
| P230 | Two different files that guests leave, or two pages of their memory, are never taken for one, whatever bytes guests choose. | blocks | no |
| P231 | No block is freed while a file or a checkpoint refers to it. So memory that a checkpoint has borrowed comes back right after its file is rewritten. | blocks, checkpoints | the drill's extras, in both kinds |
| P232 | An ended run's files get their copies again after a host is lost, while a majority of agents of its build is left. | cluster, known-issues | no |
| P233 | `free` checks all that its folder archives, and refuses if any of it is lost. | cluster | no |
| P234 | If a host that went on alone is lost, `collect` gets all that was saved, and calls nothing lost that never was. | promises | by reading |
| P235 | A VM is restored from its last checkpoint, or from a saved state, to the digest and files of an undisturbed one. | vm-guests | the drill's extras, and etcd |
| P236 | A drifting VM's clocks follow the arithmetic through changes, pauses and kills, and its disk keeps true time. | vm-guests | no |
| P237 | A VM's program cannot read or write its kernel, unless it is single-stepped. | limits | no |
| P238 | A host that refuses `ptrace` gives a VM the same result, but for a debugger's hardware watchpoints. | vm-guests | no |
| P239 | A packet's destination address alone chooses its cards. A full or failed card holds up no other. | guest-network | part: results through hosts' faults, and a router's and a partition's reach |
| P240 | A metric whose file, command or span is missing is `null`, and passes no check. | checks | no |
| P241 | `judge` changes nothing in the folder, and gives what the run itself would have. | checks | part: a count of etcd's answers, and the status |
| P242 | A group's interval is Student's, over its completed runs whose figure is not `null`. Runs that missed an event are another group. | studies | no |
| P243 | A `reseed` changes nothing before its instant, and all the listed chance after it. | events | part: it keeps the digest through hosts' faults |
| P244 | `faults` keeps within its keys, and the events that it prints give the same digest. | faults | part: it keeps the digest through hosts' faults |
| P245 | An `upon` strikes at that very call or packet, before the program does more. Strikes and stalls depend on no host, checkpoint or saved state. | faults | part: the second sentence |
| P246 | Runs that differ only in a late command's arguments or environment share the time before it, and each has the digest that it has alone. | studies | no |
| P247 | `replay` exits with 0 only if the digest and the run's end are the same, whatever has become of the files that were sent. It never changes the folder. | explaining | the drill's extras, etcd, and by hand |
| P248 | `at` shows a guest of either kind as it was, and fails if an earlier whole interval differs. It never changes the folder. | explaining | the drill's extras, etcd, and by hand |
| P249 | `explain` never takes an inconclusive run for the failure, and `--cores` and `--jobs` change neither its answer nor that of `shrink`. | explaining, studies | by reading |
| P250 | If the first schedule fails in at least 4 of 16 nearby runs, the answer of `shrink` fails in two thirds as many. | studies | by reading |
| P251 | Test commands keep Antithesis's rules across guests, and no fault holds in a quiet spell. | test-commands | by reading |
| P252 | A run whose test commands could not test does not pass: a driver must start, and the last command must run to its end. In a study, one run is enough. | test-commands | by hand |
| P253 | `trace --format hops` gives the same on any number of cores. | analysis | no |

Another model listed the rest, and wrote none of their code. It checked each only by reading, so the last column names their writers' tests.

| | promise | source | checked |
| --- | --- | --- | --- |
| P254 | If a twin with the same XXH3 sums replaces a large file or an image, no later run, host or `collect` takes it for the original. A scenario with two such twins is refused. This does not hold for a run that an earlier release began, or for programs that guests take from their hosts. | commits, known-issues | `files/test_crafted_inputs.py`, and `StoreErrors.ASentFileIsKeptOnlyIfItHasTheRunsStrongId` |
| P255 | `judge` keeps the check `test-commands`, and refuses an `--out` inside the folder that it judges. | checks, test-commands | `compose/test_test_commands.py`, `studies/test_judging_again.py` |
| P256 | Beside test commands, a VM's report of its set-up is heard, and its assertions are judged. | test-commands | `compose/test_test_commands.py` |
| P257 | A fault that chooses guests by their router spares `simclock-tests`, and `faults.among` refuses that name. | test-commands | `compose/test_test_commands.py` |
| P258 | Test commands, drawn and aimed faults, a reseed, second cards and a VM together keep their digest through a saved state, a drain, an addition and lost workers. | promises | `recovery/test_features_together.py`, for one seed |
| P259 | A worker that takes on a new plan stands exactly at the checkpoint from which that plan begins. | moves | workers, in every run; `AHeldWorker.KeepsToAPermitThatWasCutBackBeforeItsRelease` |
| P260 | P229 holds even if a lost host still runs and the loss comes in a long idle stretch. | recovery | `AStandIn.*`, `AHostThatHasAStandIn.*`, `SparseHosts.*` |
| P261 | A study's chart over time marks each mean that leaves out a run, and gives it no band. Faults at fixed times keep the clock of `logs`. | studies | `results/test_report.py` |
| P262 | `explain` lists a guest's fault that has ended apart from those in force. `shrink` gives the seed and the reason of the first five nearby runs that did not pass for another reason. | explaining | `studies/test_explaining.py` |
| P263 | `check` counts each event once, however many guests it strikes. | commands | `results/test_commands.py` |

P236, P239 to P245, P247 to P252, P255 to P257, P261 and P262 went out [with their features](../decisions/study/features-taken-out.md) before 0.16.0. P258 remains for a VM under ordinary events.

## What was weakened

### In 0.16.0

| promise | 0.15.0 | 0.16.0 |
| --- | --- | --- |
| Fixed mappings | A refused mapping between 1.5 and 64 GiB always gave a warning. | It gives none if the program passed `MAP_FIXED_NOREPLACE`, since such a program expects refusals. |

P54 is stronger, since a recovery no longer runs a VM again from its first boot.

### In 0.15.0

| promise | 0.14.0 | 0.15.0 |
| --- | --- | --- |
| Files | The results folder had every file that guests left. | By default it has the smallest 1 GiB, and the hosts have the rest. |
| Live files | Damage to a host's `scratch/` could not touch saved data. | A live pack is also that host's copy in checkpoints and final files. The other host's copy is separate. |
| Racks | Both copies of the records lay in different racks. | That still holds on the hosts. The racks of the folders that `free` trusts are not known. |

### In 0.14.0

| promise | 0.13.0 | 0.14.0 |
| --- | --- | --- |
| A drained host stays out | Its machine stayed out even if it was wiped. | Its disk stays out. An empty disk at a lost host's address joins, whatever machine it is in. |
| A wiped host comes back | It had its rack again. | It has no sure rack until its agent states one, or a user names one. |
| One of two hosts can `resume` | It always could. | If it has restarted, it needs a results folder that agrees with it, or `--as-new-run`. |

### In 0.9.0

The code changed these:

| promise | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| P128 | A guest's cache of mapped files took at most half of its `memory` on the host. | Any guest may take 64 MiB. |
| P112 | A host kept at most 2 GiB of traffic for replays. | It keeps a third as much as is still free, with no other bound. |
| P18 | Commits were at most 400 ms apart. | Beside over 266 voters without guests, they are 1.5 ms apart for each. |
| P90 | Finding a split took half a timeout. | Among over ten hosts it may take an eighth of one more. |
| P107 | A link in a mounted folder was followed on the host. | It stays a link, as in Docker. |

The rewritten manual at first left out the following. All but P46, P48, P60 and P103 are now under "Smaller promises" in promises.md, and the list keeps them all.

| promise | no longer stated |
| --- | --- |
| P21 | The whole results folder is synced before the last summary. |
| P33, P34, P43 | The bounds of a minute for a host that returns, 20 s for Ctrl-C, and 30 s for a booking. |
| P36, P89 | `resume` and `collect` rewrite no correct output, and write through no link. |
| P38 | A try of `--as-new-run` that fails changes no result, and is removed. |
| P42, P61 | A whole number keeps 64 bits. Names in a CSV cannot become formulas. |
| P48, P103 | Who wins a tie, and the 1 ns that a `window` adds. |
| P59 | Local agents have a fresh key. |
| P60 | A bad pointer in a call gives `EFAULT`. |
| P88 | `resume` never starts again over records whose votes are lost. |
| P116 | A drained agent exits with 0. |
| P119, P129 | All of each: the bookmark, and the bound on an agent's threads. |
| P46, P84, P85, P122 | What a pause that ends in a kill loses; that a study replaces only its own files; that readers fail on damage; that `profile` leaves the folder alone. |

These come from reading the new pages against this list, and against the old pages on promises, faults and clusters. The other old pages were only searched.

### In 0.8.0

| promise | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| P28 | Any difference in what a recovery repeated failed the run. | A replay that differs only in traffic that was never saved takes all guests back instead. |
| P21 | `resume` checked the folder's records and output before it went on. | It checks those before the bookmark while the run goes on, so damage stays in sight for longer. |
| P85 | `logs` failed on damage to any tape. | With chosen guests, it reads and checks only their tapes. |
| P97 | Sharing `records/` shared only the records. | It also shares the scenario's environment and small files. |

P33 has its bound back, and P82 no longer refuses hosts of another kind.

### In 0.7.0

| promise | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| P8 | Under `cpu: measured`, `cpuid`, `rdrand` and `xsave` were the guest's own, but for hidden ones. | They are the host's. Such a run never repeated. |
| P14 | A VM that was short of the host's mappings had ten times `--stuck-timeout`. | It has the usual time. So an endless one ends sooner, but a slow one that used to finish may be called stuck. |
| P31, P65 | Every sent file was read again before the end was saved. | Images are left out of that reading, and a new run takes a host's copy by its size. Workers still check each block that they use. |
| P51 | All that was not synced was lost. | A sync of another file saves what ext4 writes early. This is closer to Linux. |
| P7 | The 10 µs held for any settings of the network. | `receive_delay` takes 3.6 µs of them by default, and can be set higher. |
| P59 | Any key that was long enough would do. | Only those of `keygen` do, which is safer, but old keys must be replaced. |

P33 is stronger than in 0.6.0, but its wait still has no bound while the run gets no further. Its test with real agents now has five restarts
where the expected failure had eleven. P18 and P91 are back to what 0.3.0 promised, but for a new run whose folder lacks a log too: that says `copies` 1. P60 and P62 became stronger.

### From 0.3.0 to 0.6.0, and not restored since

| promise | 0.3.0 | since |
| --- | --- | --- |
| P14 | Waits of 12 or 24 *T* | Also 96 *T* for a host that does not vote |
| P22 | Only a rollback of the last commit goes unseen. | Any rollback of all the disks that answer does, but for the results folder. |
| P28 | Everything repeated is compared. | What was never saved does not bind a `resume`. Beside `measured`, a guest that `last_printed` may have picked is not compared. |
| P34 | `resume` goes on after any crash. | Not if no host had `setup`, and only with `--as-new-run` if no quorum had joined |
| P38 | A try that fails changes nothing. | It changes no result, and may leave a folder on the hosts. |
| P50, P51 | A sync saves the file. Writes are never torn or reordered. | A sync saves its pages, and only a page is never torn. |
| P58 | A folder can be moved while the run goes on. | That fails the command. |
| P60 | A wild pointer can hit another guest. | It can hit the worker too, even under `isolate`. |
| P82, P83 | Any x86-64-v3 hosts will do, and `kind` is the only edit for a VM. | Those with guests must have one kind of CPU, and the guest its default settings. |
| P9, P10 | Light-load latency is 2 to 5 times too low, and the worst TCP row is 15% off. | It is 2 to 6 times, and single transfers differ by more. |
