# Checking the promises from outside

## The checker
A second checker, which is not in this repository and shares no code with `tests/checker`, held the program to
[the list of promises](list-of-promises.md). A trial draws an experiment and faults from its seed. It runs the experiment
undisturbed, and then on agents that each have their own process, network and small disk, while it hurts them. What guests sent
and got back, and all that the results folder showed, is recorded and then judged.

Up to 0.6.0 there were fourteen checks, with no breach left out. The sixth and the eleventh to thirteenth were cut short, the eighth had 120 trials, the tenth had 80, and each of
the others had 200 of these kinds.

| trials of each | kind of fault |
| --- | --- |
| 20 | One host at a time; faults that overlap a recovery; a power cut of all machines; at the start and the end; with VMs |
| 10 | The coordinator; up to forty restores; `cpu: measured`; in a move; a shared cluster; two hosts; local hosts; a host's file that changes; several disks rolled back; a study |

## The first check
It was of commit d7e9dfe, with seeds 1001 to 1200. Other work kept the machine's 32 cores at a load of about 40 to 320. The trials
did 813 faults, and 29 had VM guests.

**18 of 200 trials broke a promise,** from two causes. On 0.3.0, 12 of 60 did, and nearly all if results that were not synced count.
No trial lost saved records within the promises, gave another digest, or hung. Six runs could not go on once most of their disks
had been rolled back, which P22 allows.

| promise | trials | breach | cause | since |
| --- | --- | --- | --- | --- |
| P46, reported as P5 | 17 | Packets that a paused guest still kept at the run's end were `in_flight`, and counted as neither delivered nor dropped. It needs no host fault. | New, from the [mend of those packets' fates](../bugs/network/bug-packets-of-a-paused-guest.md): readers took the run's end for the end of what was saved so far. | Mended in 3768a3f. All 17 seeds pass on ae2dc0a. |
| P19 | 1 (seed 1003) | A failed `resume` gave figures up to 1.6 s, and said that 1.3 s were saved. All 1.6 s were. | The coordinator died between its manifest and its summary. The next took what was shown from the first, and what was saved from the second. | Mended in 86af446b. A test that forces that state fails on ae2dc0a, and passes on 41455767. The second check found a case that this left. |

The checker itself was mended in two places. It still finds all 21 violations that it can plant in a sound record.

- It took the last column of `runs.csv` for `folder`, and a new column had come after that. It finds the column by name, and the ten
  studies were run again. `folder` is last again since ab1fa56.
- In seed 1046 it began a `resume` that was meant to be refused, just after it had killed the coordinator. That one rightly took
  over, and the checker's next was refused, which it called a breach of P23 and P34. It leaves that fault out once the coordinator is dead.

Of 170 reproductions of 0.3.0's bugs, 168 were right on d7e9dfe. The other two were prices that were still open there:
[mapped files](../bugs/kernel/bug-mapping-pays-for-the-wrong-pages.md), and [forked and shared pages](../bugs/kernel/bug-work-on-many-pages-is-free.md).
Both were right in the second check.

## The second check
It was of commit 0660b894, with seeds 2001 to 2200, at a load of about 45 to 80. The trials did 720 faults, and 31 had VM guests.
None was run twice. The checker was the mended one. Neither mend changes how a record is judged, and it again found all 21 planted
violations.

**2 of 200 trials broke a promise.** Both bugs were open at that commit, and are mended since. No trial lost saved records from the
hosts within the promises, gave another digest, or hung. Three runs could not go on once most of their disks had been rolled back,
which P22 allows.

| promise | seed | breach | cause |
| --- | --- | --- | --- |
| P21 | 2086 | A power cut after the run's end took the whole results folder. The hosts still had everything. | A `resume` made the folder, and failed to sync its parent. The next found it there, and `create_folders_durably` synced the parent only of a folder that it made itself. |
| P19 | 2193 | For 2 s, a `resume`'s summary gave figures up to 1.8 s, and said that 1.6 s, then 1.7 s, were saved. The run ended with the right digest. | The coordinator died between its manifest and its summary, and all disks went back to 1.1 s. `RecordGatherer` then took what was shown from the manifest, but what was saved from the older ledger. |

- Seed 2086 stopped the checker, which had no folder to copy. So it is listed as an error, and the rest of its record was not judged.
  The cause shows without a race: after one failed try, `strace` sees a whole run that never syncs the parent. A study's folder and
  an agent's data folder are made by the same function.
- The cause of seed 2193 was read from its record and the code, and was not forced then. The test of its mend forces that state.

### The reproductions
Of the 170, 169 were right, none was wrong, and one was not set up. That one kills an agent when it sees an unfinished checkpoint
([the bug](../bugs/cluster/bug-inventory-cut-short.md)), and found the agent gone. It keeps no record, so the cause is inferred: its run takes under
two seconds, and such a checkpoint can stay until a moment before the command exits. In 345 undisturbed runs of its scenario, no
agent ended early. A copy that allows a missing agent only after `completed` then killed one in each of 27 runs, and all completed.

### Corvid
`examples/corvid/wan.yaml` ran twice at full size, on the defaults with `--hosts 4`, beside the trials.

| run | faults | wall time |
| --- | --- | --- |
| Undisturbed | None | 96 s |
| Hurt | `host1`'s agent was killed at 3.8 s, after a checkpoint at 3.3 s. The coordinator was killed at 8.7 s, and `resume` went on from 8.2 s. | 135 s |

Both completed with 23,339,448 packets and the digest `15fc8beedd0b181c765e1fffba022c91`, and their `guests/` were the same. The 600
clients made 5,999,001 requests, and no reply was wrong or missing. `verify` passed both, without its check of clocks, which needs
`trace: full`.

## The third check
It was of commit 0a32e5c6, with seeds 3001 to 3200 and the same checker, at a load of about 40 to 65. The trials did 743 faults, and
33 had VM guests. None was run twice.

**None of the 200 trials broke a promise,** and none ended in an error. Six runs could not go on once several of their disks had been
rolled back, which P22 allows. All 170 reproductions were right, and so was the adapted copy of the racy one.

The second check's two breaches are mended: [the folder that was never synced](../bugs/files/bug-folder-of-a-failed-try-was-never-synced.md), and
[the saved point after a rollback](../bugs/files/bug-rolled-back-disks-lowered-the-saved-point.md). Seeds 2086 and 2193 ran once more each, and passed.

Tries by hand found [three things that were then open](../bugs/files/bug-folder-of-a-failed-try-was-never-synced.md). Two are narrow gaps in P21, seen with
`strace`: the folder that holds a link on the way to the results is not synced, and nor is a parent that cannot be listed. The third is
that `..` after a link in `--out` puts results where `verify` does not look, and makes a study call its runs failed.

## The fourth check
It was of commit ec5080de, with seeds 4001 to 4200, at a load of about 40 to 130. The trials did 788 faults, and 32 had VM guests.
None was run twice. The checker was the first check's, with the mend for seed 1046 made again and no change to how it judges.

**None of the 200 trials broke a promise,** and none ended in an error. Six runs could not go on once several of their disks had been
rolled back, which P22 allows.

Each of the 21 planted violations was found, but not in each of four sound records. The checker without the mend missed the same ones
in the two records that it was given.

- P25's was missed in two records. It sets the run's status to 1, which is right where the experiment is meant to fail.
- P19's was called a breach of P20 alone in three. It goes into the first look at the results, which is judged only if three more follow
  within 2 s. Planted in a look that has those, it was found in all four.

### Broken promises, found by hand
Small scripts then tried, as a user would, what the trials leave out. These were open at that commit, worst first.

| promise | what was done | what came back |
| --- | --- | --- |
| P76 | Six `memcpy`s of 64 MiB, then a walk of dependent loads through 128 MB | The first 12 million steps cost 0.2 ns each, on four seeds of four. Without the copies a step costs 130 ns, and natively about 300. The manual allows 100,000 nearly free steps. |
| P10 | `getppid` in a loop, under `cpu: measured` with `rewrite_calls: false` | 2,200 ns a call, against about 240 with rewriting and natively. The manual says that the overhead of entering a thread is subtracted. |
| P76 | A store and a `clflush`, in a loop | 0.42 ns, against 449 natively, so it comes out cheaper than operations that are far quicker. `mfence` costs 3.4 ns against 23. |
| P83 | `disk.writeback: 100ms` in a VM, and a `kill` 2 s after a write | The key is accepted with no warning, and the write is lost. A process guest keeps it. |
| P66 | Of three hosts, one is lost, and a spare has another version of a program or library that a guest's shell has started | The spare is given guests, left out and taken back, over and over. The run failed as `no majority` in four tries of six, and once more, as `workers keep dying`, where the file was empty. Each `resume` on the two hosts gave the spare guests again, and failed as `differs between`. With the file mended, it completed with the right digest. With two sound hosts left, the run completes after four to six needless recoveries. |
| P65 | A sent file changed, and every host's copy was damaged | `reason` is `no majority: none of the hosts that answer has this run's data`. Only `warnings` has `has changed or gone since`. |
| Installing | An agent from the Debian package, and a coordinator from the build that it was made of | `it runs a different build of simclock`, though the manual calls them the same program. The package is stripped. |

The README's known issues break promises too. Of the 34 end-to-end tests that were marked as expected to fail, 33 failed. That of a
briefly held lock under `cpu: measured` passed, which its mark allows.

Two results follow the manual, but not the list's short words. Children that write to their parent's 100 MB hold 500 MB in a guest of
128 MiB, and none is killed (P52). A VM's sleep ends 50 µs late, which is Linux's timer slack (P74).

### What held

| promises | how they were tried |
| --- | --- |
| P7, P57 | Two drop-tail queues, each against arithmetic for 2,000 packets; `hops`, `links`, pcap and filters against the CSV; `logs --follow` across a crash |
| P9 | Eight transfers, five through shallow queues, were within 1% of a VM's. The times of repeated SYNs |
| P10, P74, P76 | The costs under `free`, hidden load, `cpu.speed`, the disk's settings, a start, a stop, timers in a pause, a sliced loop on one host and two |
| P11, P80 | Three levels of `trace`; `core_at`; five crashes, each opened with gdb |
| P14, P68 | A stuck guest; `status` for a silent host and a busy guest; a second Ctrl-C; `logs --follow` after a kill |
| P17, P69 | 58 bad scenarios, seven bad flags, used folders, unfit hosts; ten uses of `--set`; a run with a million routers. 100,000 guests were only checked, not run. |
| P27, P33, P44, P63 | Pauses of 3 s of a host with guests and of one without; a cut of 2 s; a spare's loss; three restarts of one host |
| P39, P41, P42, P84 | A failed run in a study; all ten reductions; another build, scenario, file or setting; a file that changes in mid-study; a host that is away |
| P47, P49, P70, P71, P72, P73 | Loss, jitter, reordering and duplicates over 20,000 packets; ECN; equal paths; `reconverge`; background traffic against an M/D/1 queue; three senders on a full uplink; overlapping changes across a `kill` |
| P52, P77 | `memory` under all three CPU models and in a VM, in up to nine ways of using it. 36 kills in a process guest across a host's crash, with the same digest where it repeats. Failed and cut syncs, a small sync beside a large one, a cold cache, a scan |
| P53, P59, P60, P61, P81 | A listener on the host's loopback; TLS 1.2, and no key; 15 bad pointers, and stores off by 2³⁶ and more; formulas in CSVs; a store into an isolated guest |
| P62, P65, P67 | Four agents under two host names, in three orders; a sent file that is gone while a host is wiped; checkpoints of 15 KB after one of 100 MB; 500 idle hours |
| P75 | Shares by `nice` on one to four cores, `modelled` and `measured`; a flood of packets; a signal's wait |
| P78, P79, P82, P83 | Files with other times, owners and holes; 18 missing features; the 15 installed workloads of the compatibility list, on one host and three; `ulimit -v` and `-f`; keys and sysctls that a VM refuses |
| P85, P86 | 84 tries at damaging the files of `records/`; an edit of linked files; a Shadow configuration, with and without shortest paths |
| The service | The package was unpacked, not installed, and `systemd-analyze verify` passed its unit. Three agents ran its command as users of their own, with a read-only root, a linked data folder and no set-id modes. Three examples, one with VMs, had the digests of local runs. systemd itself did not run. |

## The fifth check
It was of commit 80d2b951, with seeds 5001 to 5200, at a load of about 20 to 660. The trials did 859 faults, and 35 had VM guests.

**1 of 200 trials broke a promise.** No trial lost saved records within the promises, gave another digest, or hung. Five runs could not
go on once several of their disks had been rolled back, which P22 allows.

| promise | seed | breach | cause |
| --- | --- | --- | --- |
| P19 | 5006 | A host went on alone, and another came back. The summary then had `copies` 2, with figures up to 4.1 s and 3.1 s saved. | `copies` was the number of members, though the new one's copies did not count yet. A script forced it twice in two tries. |

The checker had the mend for seed 1046, and judged as before. Seed 5015 first ended in an error, and caused the highest load: it drew a VM
with a `disk.writeback` of 300 ms, which is now refused, and the checker started that run again without end. It no longer draws that, and the
seed then passed. Seeds 5181 and 5182 ran twice, passed twice, and count once. There was time to plant 16 of the 21 violations. All 16 were
noticed, but P19's was again called a breach of P20.

### Broken promises, found by hand
Each was repeated on real agents, and passed without its trigger. None gave a wrong result. They were open at that commit, worst first.

| promise | what was done | what came back |
| --- | --- | --- |
| P18, P33 | No fault. 150 guests kept their worker busy for over a host timeout, while another host sent one of them 40 MB. | `lost its link`, and a sound host was left out. Of two hosts, nothing was saved. The relay stopped reading, and TCP gave up on the closed window. |
| P25 | A big host's workers were killed whenever they started, beside two slower spares | `workers keep dying`. The host was taken back before the others had repeated the lost work. |
| P66, P25 | Of three hosts one is lost, and the spare lacks a program that guests' shells have started, or has another version of a script | The spare is given guests. The run fails, and so does each `resume`. |
| P35 | A dead host is replaced, and later listed again before its replacement, while another is lost | `no majority`, though two of the three members answer. Another order works. |
| P17 | `--host-timeout 1200d` | It is accepted, and the run fails as `it does not vote`. |

P65's breach of the fourth check was seen again, in one try: the `reason` for a sent file that is lost everywhere is `no majority`.

### What held

| promises | how they were tried |
| --- | --- |
| P43 | Where new runs went showed that a booking ends at once with its command, and between 10 and 33 s after a cut |
| P58 | 24 drawn runs of 0.3.0, ended, hurt or stopped, were collected from all hosts and without one. One trace differed, by the [mended fates](../bugs/network/bug-packets-of-a-paused-guest.md) of five packets that a paused guest kept. |
| P64 | A rehearsal with room, and none without; 1 Gbit/s of full trace through a link of 100 Mbit/s to the coordinator, and to a host without guests |
| P65, P66 | A sent file that is gone or changed, with a new host, a wiped one and `--as-new-run`; a coordinator and an agent of another build |
| P72 | 69 answers about `epoll`, pipes and `eventfd` were Linux's. Four senders shared a full uplink evenly, with no drop. |
| P82 | With calls and flags from after Linux 5.11 refused by a filter, three examples kept their digests. A lack of Syscall User Dispatch was named. |
| P11, P24 | 103 scenarios of the end-to-end tests and eight examples kept their results through restores, and so did 64 drawn networks with sparse traffic. Three more of each of the last two stopped, as documented, at four killed workers, and nine networks were too slow to finish. |
| P34 to P38 | 59 drawn series of stops, backups and resumes on changing hosts. Five met the breach of P35, and all ended with the right output. |

Not tried: a real older kernel, or an older CPU (P82); what 0.1.0 and 0.2.0 left (P58); and any other promise that the list marks **no** or
**part**, beyond the part that the trials cover.

## The sixth check
It was of commit 3f35475d, with seeds from 6001, at a load of about 20 to 75. It was stopped when the last fix landed. By then 28 trials
had ended (6001 to 6021, 6023 to 6028, and 6031), and those under way were not judged. The 28 did 91 faults, and six had VM guests.

**None of the 28 trials broke a promise,** and none ended in an error. One run could not go on once several of its disks had been rolled
back, which P22 allows. Seed 6004 ran twice, passed twice, and counts once. All 21 violations were planted in its record, and each was found.

The checker was the fifth check's. It judges as the first did, but its mends leave two things untried.

- It begins no `resume` in the folder of a coordinator that is dead, or that is ending after Ctrl-C or SIGTERM.
- No VM guest has a `disk.writeback`. A run that is refused again and again now ends its trial in an error.

## The seventh check
It was of commit afb0c9a6, which has the last fix, with seeds 7001 to 7200 and the same checker, at a load of about 10 to 100. The trials
did 861 faults, and 32 had VM guests. Four studies drew no fault. None was run twice.

**None of the 200 trials broke a promise,** and none ended in an error. Three runs could not go on once several of their disks had been
rolled back, which P22 allows.

Neither of these two checks tried anything by hand, or ran the reproductions. The README's known issues still break promises, and the trials
did not meet them.

### Corvid
`examples/corvid/wan.yaml` ran twice at full size in each of the two checks, on the defaults with `--hosts 4`, beside the trials. In the hurt
runs, `host1`'s agent was killed at 3.8 s, after a checkpoint at 0.1 s, and the coordinator was killed at 8.7 s.

| commit | undisturbed | hurt | `resume` went on from |
| --- | --- | --- | --- |
| 3f35475d | 109 s | 139 s | 7.5 s |
| afb0c9a6 | 45 s | 62 s | 7.9 s |

All four completed with 23,351,000 packets and the digest `78d8d86b59bae6dc1d6b502148dc7520`, and each pair's `guests/` were the same. The 600
clients made 5,999,001 requests, and no reply was wrong or missing. `verify` passed all four, without its check of clocks. The wall times
reflect the machine's load, and do not compare the commits.

## The eighth check
It was of release 0.4.0, with seeds 8001 to 8120. The trials did 497 faults. These figures are from the tester's report, and were not
checked again.

**None of the 120 trials broke a promise.** Five runs could not go on once several of their disks had been rolled back, which P22 allows.

Of the 170 reproductions, 169 were right. That of the sums of `links` after a recovery, which depends on a race, did not set up once.

## The ninth check
It was of commit 6c8029b3, which has 0.5.0's last fix, with seeds 9001 to 9200 and the seventh check's checker, at a load of about 15 to
165. The trials did 803 faults, and 30 had VM guests. To be sure of ending in time, seeds 9187 to 9200 were also run apart. They passed
twice, and count once.

**None of the 200 trials broke a promise,** and none ended in an error. Six runs could not go on once several of their disks had been
rolled back, which P22 allows. All 170 reproductions were right, in one run beside the trials.

Hosts' folders now also hold `parity/` and `founder`. On 6d3bf78d, which has both, all 21 violations were planted in the record of seed
8901, and each was found. No fault damages either of the two by itself: they only go with a wipe, a rollback or a power cut. Seeds 8901
and 8902 on that commit, and 8903 to 8920 on 3fe48dcd, passed too, and are not counted.

It did not run Corvid, and tried no promise by hand. The README's known issues still break promises, and the trials did not meet them.

## The tenth check
It was of commit 9f4ce6a2, as work on 0.6.0 began, at a load of about 45 to 95. The checker got new faults of files, disks, links and
processes, and judged as before. These figures are from a model-run tester's report and logs. Its trials were not run again.

| seeds | faults drawn from | trials | faults | breaches |
| --- | --- | --- | --- | --- |
| 10001 to 10066 | All, in every kind of trial | 66 | 283 | 1 |
| 10067 to 10081 | Damage to hosts' files, and backups | 10; five more were cut off | 40 | 0 |
| 10101 to 10116 | Refused memory, signals, descriptors, inodes and file size | 4; the rest were stopped | 15 | 1, false |

**1 of 80 trials broke a promise.** In seed 10026 a parity file got another's bytes, and `collect` without one host then had nothing (P18, P37).
That led to [a log read without its checksum](../bugs/cluster/bug-a-log-was-read-without-its-checksum.md), which is mended but for the case that its entry names.
The false alarm was seed 10104: the checker's own preloaded library aborts an agent that has no descriptors.

By reading and by scripts, the tester found P14, P16, P21, P24, P25, P32, P33 and P38 broken too. The trials mend each fault of a host within
14 timeouts, so they cannot see what a lasting one costs, such as [a host that keeps stalling](../bugs/cluster/bug-stalling-host-held-the-run.md) or
[a wrong MTU](../bugs/network/bug-wrong-mtu-held-the-run.md).

## The eleventh and twelfth checks
They were by a model-run checker that wrote none of the code. It kept seven of the tenth's new faults: damaged and swapped parity, damaged
`ways`, a stale `founder`, and rot of logs, of checkpoints, and of logs with their parity. No check was changed.

| commit | seeds | load | trials | with VMs | faults | of the seven | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7711b9c8 | 11001 to 11055; four were cut off, and not judged | 10 to 80 | 51 | 7 | 195 | 15 | 0 |
| 2980d7a3 | 12001 to 12170; ten were cut off, and not judged | 10 to 160 | 160 | 25 | 701 | 67 | 0 |

**None of the 211 trials broke a promise,** and none ended in an error. Both checks were stopped at a set time, the twelfth short of its 200 trials.
Three of its runs could not go on once several of their disks had been rolled back, which P22 allows. The two commits have the same
program. All 170 reproductions were right on 2980d7a3, in one run beside the trials. Neither check ran Corvid, or tried a promise by hand.

All 21 violations were planted in the record of seed 11024, and each was found. In those of 11004 and 11010, P19's was called a breach of
P20. Output is held to P19 only where the folder was seen four times in two seconds, so a slow run has less of that check.

Three changes to existing tests were judged.

| commit | verdict |
| --- | --- |
| 3cbab747 | Stricter. `tests/checker` as it was before misses three of the six violations that the new test plants. |
| f550c9ab | The first test of a wrong MTU is stricter, as it insists on the cause. Both narrow one path, and no longer all paths to the host. Both fail on 9f4ce6a2, which lacks the mend. |
| 1918c634 | The old test of damage past mending was wrong: in 5 of 12 runs the damage left no output to show, rightly. The new one is weaker. In such runs it compares nothing, and it would pass a `collect` that showed nothing from before the damage. |

That test has since got its old assertion back, with a gate that ends a segment before the damage. The fourteenth check's checker judged it as
strict as at first, and it passed 20 times of 20.

## The thirteenth and fourteenth checks
Each was by another model-run checker that wrote none of the code, with the twelfth's faults and checks. The fourteenth came after the last fix.

| commit | seeds | trials | faults | breaches |
| --- | --- | --- | --- | --- |
| abd88bd0 | 13001 to 13200; five were cut off, and not judged | 195 | At least 794 | 1, and 1 that was judged false |
| eaaa3896 | 14001 to 14200 | 200 | 787 | 0 |

Seed 13061 broke P16: [progress went back after a power cut](../bugs/files/bug-progress-went-back-after-a-power-cut.md), which is mended. In seed 13002 the
coordinator was cut off from every host for 14 timeouts, and gave up after 13, as the manual says. The trial expected it to go on. `resume` gave the
right digest. In each check, five runs could not go on once several of their disks had been rolled back, which P22 allows.

## The first check of 0.7.0
A model-run checker that wrote none of the code ran it while the release was still being changed, at a load of 100 to 200. No breach was left out.

| commit | seeds | checker | trials with a breach |
| --- | --- | --- | --- |
| 38275a24 | 20001 to 20016 | As for 0.6.0 | 0 |
| 31c00d20 | 20017 to 20028 | With the new features, but for torn writes, `corrupt` and images | 0 |
| 88614c08 | 20029 to 20052 | With all but images | 2 |
| a976cc5a | 20053 to 20076 | With all | 1 |

**3 of 76 trials broke a promise,** from two causes. They did 306 faults, and ten had VM guests. No trial gave another digest or hung, or lost saved
records that the trial had not itself destroyed on every host. Three runs with `cpu: measured` could not go on once most of their disks had been rolled back, which P22 allows.

| promise | seeds | breach | likely cause |
| --- | --- | --- | --- |
| P93, P18 | 20045 | Every host lost its logs in mid-run. The run failed with "no majority" after one timeout, and said that 400 ms were saved on two hosts, which had nothing. Eight other runs survived the same fault. | Both holders reported their loss at once, and both were left out before a refill. Their reports did not lower `copies`. |
| P18 | 20033, 20053 | After most disks were rolled back, `resume` failed for two histories, and still said "Saved on two hosts" of records that those hosts lacked. | A command that fails so early keeps the last summary's `copies`. |
| P45, P104 | None: an undisturbed run, while the checker was being adapted | A short `kill` inside a `crash` with a `for` started the programs early. | The end of the kill ignored the crash. Mended in b3bdae45, on which that experiment passes. |

The checker passed seed 20033, since it does not audit a run that may be lost. The false claim was found by reading that record. It now
checks for it, which found seed 20053. Seed 20013 was of the same kind, but its record was gone by then.

What was added to the checker:

- Two experiments in three draw from `mtu`, `receive_delay`, torn disks, an image, `crash`, `restart`, `exec`, `when`, `after` with each kind of
  `ready`, `corrupt` and `io_uring`. Each is held to instants or bytes that the checker works out from the guests' own logs. Of the trials, 20 to 29 had
  each of these, but only five had an image.
- A new fault removes one log, or all, from every host. After seed 20045, the trial no longer resumes into a new folder while only the old one has the logs, and
  does not audit the hosts if the summary then admits to `copies` 1. Neither would have passed that seed.
- The store sets `SO_REUSEADDR`, without which it rightly cannot bind its port after a `crash`.
- A torn disk may keep unsynced sectors, so there P51's check asks only that nothing appears that was not written. All other checks are as strict as before.

It still finds the 21 violations that it can plant, and nine more for the new features. Compose files, names and addresses, `failed_sync`,
layered images and a relay's backlog were not tried.

## The last check of 0.7.0
Seeds 22001 to 22100 did 389 faults, and **none broke a promise.** These figures were handed on, and not checked again.

## The first check of 0.8.0
A model-run checker that wrote none of the code ran it, at a load of about 40 to 140. No breach was left out. Beside the list, it took these from the manual.

| new promise | tried by |
| --- | --- |
| A checkpoint that stores changed lines, skips cold pages or goes through a spool restores the same state. | A new guest in three experiments of four. It changes 20 MiB by lines, pages and `read`, drops, moves, protects and forks them, and checks every line. Spools and watched mappings were seen in use. |
| Rarer commits save and show no less truly. | The old checks of P16 and P18 to P20 |
| Nobody runs over 100 ms past a stopped worker that rests, or past a host without guests, though permits are asked for ahead. | Stops of 0.6 s, with a guest's clock read from its memory before and after. The trials also have more local runs, whose workers may now be stopped, and more storms. |
| A move to fewer cores changes no result. | Ten runs on 6ee056d2 went from four workers to one, and nine then lost a worker. All kept their digests. Five others, with shorter links, began on one worker and so showed nothing. |

| commit | seeds | trials | with VMs | faults | breaches |
| --- | --- | --- | --- | --- | --- |
| 6ee056d2 | 23001 to 23054 | 54 | 8 | 278 | 0 |
| 4b5ecfe2, 6ee056d2 | Stops: 23501 to 23515 but 23506, 23520, 23521 | 16 | 0 | 192 | **2** |
| dfb7d0bf, which has the mend | 23101 to 23120, 23207 | 21 | 5 | 126 | 0 |
| dfb7d0bf | Stops: 23520 to 23535, 23540 to 23547, 23207 to 23211 | 29 | 0 | 348 | 0 |

**P63 was broken: a guest's clock went on 139 and 160 ms past a stopped host without guests.** On 0.7.0 the same seeds gave at most 91 ms. The reported clock
[went by promises that a packet had voided](../decisions/engine/quiet-promises.md), and permits were asked for by it. No output differed. The first 168 stops missed it. The clue was one line of progress
that said `starting` in mid-run, and it took a steady exchange of packets with a timer pending to show. With the mend, the most was 100.07 ms from the guest's last reading, which is up to a nap or a round trip old.

- Seed 23506 failed to set up, with no move or recovery. Most likely the script lost its list of workers when a thread of the agent ended at a checkpoint. It now allows for that.
- Seed 23002 passed, but took 775 s: its five hosts have 20 µs of lookahead. On the crowded machine its slowdown was about 48, and 33 on 0.7.0, in one pair of runs.
- Two runs with `cpu: measured` could not go on once several of their disks had been rolled back, which P22 allows.
- The checker was 0.6.0's with these additions, and no check was changed. It lacks what 0.7.0's added: images, `crash`, `exec`, torn disks and the loss of every host's logs.
  The figures of `wall_time`, a shortage of memory for spools and a host without `userfaultfd` were not tried.

## The check of replays, clerks, racks and detached runs
A model-run checker that wrote none of the code ran it for 0.8.0, at a load of about 65 to 250. No breach was left out. It added P112 to P129 to the list, and these kinds of trial.

| kind | what it does |
| --- | --- |
| Replays | Loses up to six hosts or workers in turn. Most losses are followed by a second fault, in the replay or just after it. Six trials also had 25 events with a `when`, and their results were only compared with an undisturbed run's. |
| Clerks | Runs 8 to 11 hosts through power cuts, wiped and rolled-back disks and rival coordinators. |
| Racks; three copies | Crashes, pauses, wipes, fills or cuts off a whole rack, or two hosts at once. `collect` is then tried without each rack, or each pair. |
| Changes | Adds and drains hosts, by command and by SIGTERM, with a fault meanwhile. A host that a command has drained loses its disk at once, which excuses nothing. |
| Detached | Aims most faults at the host that coordinates, and others at the takeover, `attach` and `stop`. |
| Saved states | Goes on `--from` a state on a cluster, after a power cut or a wiped disk. |

Every trial also compares the rows of usage, and a fifth hold `profile`'s weights against them. Half have a guest whose mapped file is larger than its cache.

| commit | seeds | trials | with VMs | faults | replays | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| c70f8335 | 23621 to 23632, 23640 to 23662 | 35 | 2 | 171 | 71 | **1** |
| 2865c666 | 23700 to 23782, 23900 to 23905 | 89 | 9 | 387 | 141 | **6** |
| 806db735, which has the mend | From 24000, only of the new kinds | 94 | 7 | 376 | 67 | 0 |
| 2b29cf63 | 24501 to 24604 | 104 | 16 | 335 | 88 | **1** |
| 2b29cf63 | Stops: 24501 to 24505 | 5 | 0 | 60 | 0 | 0 |

**P21 was broken in seven detached runs, all in one way.** `attach` or `collect` into a new folder wrote `records/replay` after the folder's last sync,
so a power cut lost the file that `profile` needs. No result differed. It is mended in 4bc2a9dd, after which 38 detached trials were sound.

**P115 was broken by seed 24564.** `hosts drain` of the host that coordinated a detached run returned before that host had handed the run over. It was switched off at once,
which cost a takeover: one timeout, and a recovery in which every guest went back. The results were right. This was not mended when the check ended.

- Hosts now remember each other, so leaving one out of the cluster file may no longer keep `collect` from it. The audit now also removes the route to it.
- The checker finds its 21 planted violations, and five new ones. It also finds the lost records when the cluster file is secretly given no racks, or two copies for three.
  It first missed the last of those twice: it believed the summary's `copies`, and then tried only 11 of 36 pairs. The last audit of a trial now tries them all.
- Seed 23624 failed to set up, because the checker had put the saved state on a disk that the coordinator could not see.
- Two of the 202 kept cases of old bugs could no longer be set up: `check` accepted 2,000 guests in 300 MB, and they take 333 MB. That is mended in 2b29cf63.
- Verdicts, `events`, `shrink`, hosts of two kinds, racks in a study and more than 11 hosts were not tried.

Our own checker now takes away each rack or pair of hosts too, in `test_promises_of_larger_clusters.py`. Its four tests passed with 12 seeds.

## The first check of 0.9.0
The checker reads records only through `trace`, `logs` and `verify`, so segments of version 7 needed no change. No check was loosened. It gained two things:

- A third of the trials from seed 25041 on have a `window` of 1 to 5 ms, on a leaf-spine network over five or more hosts. Of those 41, 30 were seen to have a worker without guests when a fault came.
- One kind leaves a host 50 to 100 MiB of disk, and aims a second fault at the move. Guests moved for room in four trials.

| commit | seeds | trials | faults | replays | breaches |
| --- | --- | --- | --- | --- | --- |
| 90479863 | 25001 to 25040 | 40 | 134 | 35 | 0 |
| 1db5727b | 25041 to 25150 | 110 | 414 | 134 | 0 |
| 1db5727b | Stops: 25041 to 25045 | 5 | 60 | 0 | 0 |

Fifteen trials had VMs. Two runs with `cpu: measured` could not go on once several disks had been rolled back, which P22 allows.
Seed 24564, which broke P115 in 0.8.0, was sound on 90479863, and so was a variant with only drains. Seven trials of the checker's own changes were sound too.
Both commits come before [inlined calls](../decisions/machine/inlining-calls.md) and the last changes to studies.

- All 26 planted violations were found in a leaf-spine record. In a record with VMs, 25 were: the unsynced write was planted in a VM, to which P51 does not apply.
- **These trials did not test P128.** Their mapped file had 12 MiB, and the smallest cache had grown from 8 to 64 MiB. That was noticed too late. With 96 MiB, four trials were sound on 91733159, and so was seed 24564.
- Of the 202 kept cases of old bugs, 201 were right on 1db5727b. [The small incast](../bugs/study/bug-small-incasts-ran-too-fast.md) took 6,051 µs, against 9,008 µs in VMs.

## What was added to our own checker
`tests/e2e/test_promises_under_strain.py` has kinds of fault that those trials lack. Each of its ten tests passed with 20 seeds.

| fault | on 0.3.0's code |
| --- | --- |
| One host's reads of its vote, or of its packs, fail | Passes |
| Its reads of logs hang | The host is never left out |
| One host has no descriptors; all have none | Passes; every host takes its folder for damaged |
| Orders arrive late from a live coordinator; from a dead one | Passed its one try; the successor fails as taken over, by chance |
| A host is lost while disks are half full | The others' disks fill, and the run fails |
| A checkpoint holds a backlog | A worker aborts at each restore |
| It holds background traffic on a changed link | Another result |

The tests of late orders first failed 4 times in 40, because the rig took a coordinator that was cut off for a silent host. Workers
may run on without their coordinator until they miss it, so the rig counts only hosts.

## What this does not cover
- The promises that the list marks **no** or **part** had only the tries above. Real older kernels and CPUs (P82) had none.
- Faults of a host that last. What the fourth and fifth checks tried by hand was not tried again by a later check.
- Real machines. Hosts shared one kernel and one CPU, the trials' disks were in memory, and power cuts were modelled from their syncs.
- Large runs, but for those six of Corvid, and a real shortage of memory.
- Rare races. A seed fixes the faults but not their instants, so a seed that passes again proves little by itself.

Both causes of 0.7.0's first check were mended: see [refilling](../decisions/cluster/refilling-hosts.md). On that build, 16 trials that were aimed at them were sound. The other new seeds,
from 21101, found one more breach, [in torn writes](../decisions/files/disk-faults.md#a-second-tear-lost-what-the-first-had-kept), which is mended too.

After the last fix of 0.8.0, on 8d3dd788 and beside a whole test run, seeds from 23301 and the probe that stops workers and hosts gave 104 trials, 515 faults and no breach.

After the last fix of 0.9.0, on 5d06fb3e and beside a whole test run, seeds 27001 to 27083 and that probe gave 88 trials, 370 faults and no breach.
Full-size corvid-wan, from the package, kept a clone's digest through a killed host and a resumed coordinator.

## 0.11.0

A tester who wrote none of the code checked 9e8c656e, after the last change to the source, at a load of 90 to 170.

| Check | Seeds | Judged | Breaches |
| --- | --- | --- | --- |
| The outside check, as it was adapted for 0.10.0 | 31001 to 31100 | 99 | 0 |
| [The drill](../decisions/cluster/the-drill.md), without real disks | 31001 to 31030 | 30 | 0 |

Seed 31073 was stopped for want of time while it still made progress. Seed 31053, a measured run with several disks rolled back, failed by name as promised. The check found all 29 planted violations.
corvid-wan at full size had every reply right, and one digest on one host and on three with a host killed.

## 0.12.0

A tester who wrote none of the code checked eaa6f490, on an Intel Xeon. One change to the source came later: a VM's programs keep their command line on the host.

| Check | Seeds | Judged | Breaches |
| --- | --- | --- | --- |
| The outside check, adapted anew to `sender_off` and to ext4's rule for renames | 42001 to 42100 | 100 | 0 |
| [The drill](../decisions/cluster/the-drill.md), without real disks | 42001 to 42030 | 30 | 0 |

The outside check did 371 faults, and found all 24 planted violations. Three measured runs with several disks rolled back failed by name, as promised. Seed 42028 took 452 s, and was not looked into.
Five seeds of the storm [failed](../README.md#left-undone).

## 0.14.0

A model that wrote none of the rule for hosts and racks read it, tried to break it on real agents, and then ran the drill. The machine's load was 55 to 160.

### By hand

Twenty orders of events ran on real agents, all on loopback. Five of them put both copies in one true rack, or gave a host a false rack, with no warning.

| What was done | What happened | Now |
| --- | --- | --- |
| `run` died after its hosts had joined, but before its first ledger. Plain `resume` followed. | The run had no racks, and both copies lay in one. | Mended: a founder's disk keeps the rack that it was given. |
| Racks were written into the file of a run without any. Plain `resume` or `attach --cluster` followed. | They were ignored in silence. | Mended: each line is warned of. |
| A copy of a disk was refused at a lost host's address. Then the original restarted. | The copy took its place and its rack, and the original stayed out. | Mended while one coordinator lasts. See below. |
| After a swap, `attach --cluster` got the old file, with `localhost` for `127.0.0.1`. | Every address counted as new, so the two hosts got each other's racks. | Mended: a host has moved only if it has left its old address. |
| Every host was wiped, and `resume` ran in a folder from `collect`. | It failed, but printed `Saved on two hosts`. | Mended. |
| A deputy left out a host that it had not called. | The warning gave no reason, and hid the true one. | Mended. |
| `agent --rack "a "` | It was a second rack beside `a`. | Refused. |

Each mended case but the last was tried again on real agents. These held from the start:

- Agents got `--rack` one by one, through SIGTERM, in a run without racks. `collect` then got everything without one rack.
- The keeper of the second copies restarted at once in the first copy's rack, and the copies moved.
- Two hosts swapped addresses in a running run, and the old file was refused. A clone stood beside its original at a `resume`.
- A wiped host's rack was named, contradicted, drained and added again. A host left by SIGTERM, and came back in another rack.
- 0.14.0 collected and verified a run of 0.13.0 that had racks, an added host and a drained one. `resume` refused it as another build's, as always.
- A study lost one host to a replacement in another rack, and restarted another. Each run had the true racks.
- One of two hosts restarted alone, and `resume` went on in the folder that had followed the run.

Three things are left:

- **A copy of a disk can still take its original's rack.** If a takeover finds the copy while the original is off, the copy is that host, and the original is refused when it comes back. The run has warned of the copy,
  but not of the rack. Only the coordinator that saw both knew which was which, and the charter does not keep that. Empty the copy as the warning says, or start agents with `--rack`.
- If most agents restart with other racks than the file had named, the run rightly stops. But the message also advises `hosts add`, which needs a majority, and `--as-new-run`. Only `resume --cluster` with the new racks was seen to help.
- Two hosts that swap addresses in a running run trade names too, so `hosts DIR drain host1` then drains the other disk. `status` and `hosts.json` show the new names.

Hosts on separate machines were not tried by hand, since all agents shared one boot id. Nor was `collect` caught between two steps of a commit; only the seeded schedules do that.

### The drill

The drill's experiment now has two more guests, one of them a VM or measured in some trials. Each writes to two folders on disks of their own, and to a raw device, and ends with a `done` line.
Events kill their rack three times, fail a server's router, and cut two ports. Half of the agents in racks have `--rack`, and the new step `swap` exchanges two hosts' addresses.
The judge has three more promises, and saw all 28 planted violations.

| Build | Seeds | Judged | Breaches |
| --- | --- | --- | --- |
| Before the fixes above | 52001 to 52012 | 12 | 1, and one mistake of the new judge |
| With them | 52001 to 52012 | 12 | 0 |
| With them, e8c6d917 | 53001 to 53012, each on five hosts in three racks | 12 | 0 |

The breach was [a swapped host that stayed lost](../bugs/cluster/bug-a-swapped-host-that-missed-the-takeover-stayed-lost.md), and the mistake is [with the changed tests](tests-changed-in-0.14.0.md#changed-by-the-model-that-judged).
The last 24 trials checked 170,526 facts about the servers' answers, 576 counters found on disks, and 205 verdicts. Each had four steps, and none had real disks, so no power cut lost a host's unsynced data.
[The list](list-of-promises.md#new-in-0140) says which new promises that covers. The last row took two minutes:

```sh
tests/drill/run records --seeds 53001..53012 --steps 4 --jobs 6 --set '{"racks": ["a", "b", "c", "a", "b"]}'
```

### After the last fixes

On the released code, the shared check of promises passed on all 60 of the seeds 71001 to 71060. The drill found no breach in the seeds 54001 to 54012, with the flags above.

## 0.15.0

A model that wrote none of the cluster's changes ran the shared check of promises on 226a5664, beside the whole test suite. It began with seed 72001, and was stopped for lack of time after 32 of 60 trials, which had all passed.
One fix came after it, in [how a coordinator dismisses a host](../bugs/cluster/bug-a-cut-off-coordinator-shrank-the-voters.md).
That check knows nothing of `free`, of hosts that drain themselves, or of files that stay on the hosts. The drill ran only in its three short trials, and the shared cases were not all run again.

## 0.16.0

A model that wrote none of the new features ran them together through hosts' faults, and then tried to break `replay`, `at` and the test commands. The machine's load was 85 to 150.

### The drill, with extras

`--set '{"has_extras": true}'` adds these to the drill's experiment:

- Second cards for the servers and clients, who count through both cards.
- `faults` of nine kinds, a `kill` upon a sync, a `hold` upon a packet, and a `reseed`.
- Two guests that keep in memory what their files once held, so that checkpoints may borrow blocks which then die. Nothing counts how many were borrowed.
- A hurt run that goes on from a state which was saved on the cluster. `judge`, `replay` and two `at` follow it, and what `at` reads must lie between the guest's own lines before and after.

| Build | Seeds | Guests and hosts | Steps | Breaches |
| --- | --- | --- | --- | --- |
| 23f90b93 | 81001, 81002 | Processes, on five hosts in three racks | Three drawn | 0 |
| 23f90b93 | 81101 to 81107 | With three VMs, on 3 to 6 hosts | Three drawn | 0 |
| 23f90b93 | 81201 to 81208 | Processes, on five hosts in three racks | A lost rack, a drain, an addition | 0 |
| 007ae60c | 81301, 81302 | With three VMs, on five hosts in three racks | A lost rack, a fault in a drain, an addition | 0 |

None of the 19 was run twice. Each had the digest, trace, output and files of its undisturbed run. They checked 88,331 facts about the servers' answers, 846,808 about packets' times, 456 counters found on disks, and 438 about what was saved.
The disks were in memory, so no power cut lost a host's unsynced data. No violation was planted for the two new checks, of the kept memory and of what `at` reads.

### etcd on local hosts

Three etcd members, one of them a VM, talked to each other on second cards. They met `faults` of the usual kinds, a `kill` upon a sync, a failed card and a kill of the VM. Three clients recorded each put and get, with its times and revision.
The hurt run went on from a saved state, on five local hosts in three racks. Agents were killed or paused, or a rack was killed, at up to four instants.

All five seeds held, on 007ae60c. Of 1,987 calls, 1,823 were answered. No answer was older than one that had ended before its call, and each value had its put's revision. The digest, events and files were those of the undisturbed run.
`verify` and `replay` passed, and `judge` counted the same answers. `etcdctl`, run by `at` inside the VM, gave a revision between those that clients had seen before and after. No recovery repeated more than three of the six guests.

### Broken by hand

| promise | What was done | What happened | Now |
| --- | --- | --- | --- |
| P252 | A `kill` of the guest with the `eventually_` command ended just at `until`. | The command was sent on the dead connection, "went down with its guest", and the check passed, though the command would have failed. Faults are cut short at `until`, so this is no rare timing. | Mended: it counts only once it has ended, and is started again if it goes down. |
| P252 | That guest's own program ended under the command. | The same pass. | Mended with it. |
| P252 | The only driver's guest crashed for good before the driver was due. | No command ran at all, and the run passed. | Mended: a driver must start. |
| P247 | A run failed for its program's status 3. The program, which lay on the host, was changed to exit with 0. | `replay` said that it was the same run and that it had failed, since the digest covers only packets and output. | Mended: the ends are compared too. |
| P247, P248 | Such a program was changed to write something else to a file. | `replay` and `at` said nothing, and `at` showed the new contents. | Both warn that the program has changed. |
| | `replay --reseed`, of a run without checks | It printed nothing, even if that run failed. | It prints the end and the digest. |

`at` was right in twenty other tries: before a guest's start, after its exit, around crashes, aimed kills and pauses, a kill with a `when` and an emptied disk, and in a folder that holds a state or came from one.

Two things are left. A driver that hangs to the end fails nothing if the template has no last command, since it cannot be told from an endless workload.
And `at` does not compare the last part of an interval before its instant, so only the warning tells of a difference that begins there.

Once, a study of 24 runs ended with one of them `interrupted`. Another program on the machine had just sent SIGTERM to stale process numbers, which we take for the cause. Nine more such studies were whole.

### What this does not cover

The shared check of promises was not run. The last changes of the release came after these trials, among them the balancer's trial of each move. No trial had test commands, real disks or separate machines.

### After the last large changes

These ran on 93a4af23, which two small fixes to the hosts' protocol followed.

| Check | Result |
| --- | --- |
| The shared check of promises, seeds 73001 to 73060 | All 60 held. |
| The drill with the new features, seeds 82001 to 82006 | All six held. |
| The storm, seeds 813000 to 815999, and the storm of moves, 816000 to 816999 | All passed. So did 817000 to 820999, after the first of the two fixes. |

Seeds 803000 to 812999 had passed on 0.15.0's protocol.

### After the races of moves were mended

| Check | Commit | Result |
| --- | --- | --- |
| The shared check of promises, seeds 75001 to 75060 | 8d8cb121 | All 60 held. Only the mend of `statfs` followed in the product. |
| The shared cases, at a load of 25 to 150 | 8d8cb121 | 367 of 374 were right. |
| The storm, 16,420 new seeds, and 2,360 with moves | Three builds from the audit's first mend on | Two failed, where [the audit blamed `attach`](../bugs/cluster/bug-the-audit-blamed-attach-for-a-power-loss.md). They pass now. |

Of the seven other cases, three declare no `done` line, which the rule for verdicts now asks for. Two ran out of wall time under that load, and one found a peak of memory 3% below what guests held, though not in six more tries.
The last looks for a VM's processes as they were under `ptrace`, and so cannot set itself up. `test_programs_do_not_run_on_the_host_when_their_kernel_dies` kills a VM's kernel too.

### With only the manual

A model that had read only the README and the manual made a study of NATS JetStream without help: the clients' p99 while an empty replica is refilled, against the link's speed, with intervals. Its repair times agreed with arithmetic.
It then found lost writes with `faults: auto`, and shrank and explained them. It noted ten stumbles. Six were mended in the product, one became a known issue, and the pages answer the others.

## 0.17.0

| Check | Build | Result |
| --- | --- | --- |
| The storm, 4,200 new seeds | Three builds, while the hosts' fixes were made | All passed. |
| The schedules of horizons, over 150,000 seeds | A dozen builds | They found [eight bugs](../decisions/engine/schedules-of-horizons.md). |
| The shared check of histories, 56 trials | 0.16.0 | No loss or wrong result. One trial met swapped addresses, which are mended. Seed 93031 failed with a timeout of 250 ms on overloaded cores, and was not traced. |

### After the last fix

| Check | Result |
| --- | --- |
| The shared check of promises, seeds 77001 to 77060 | All 60 held. |
| The shared check of histories, seeds 94001 to 94020 | All 20 held. |
| The shared cases | 484 of 494 were right. |
| The storm, seeds 3300000 to 3319999 | Three failed: 3305290, 3313805 and 3317934. 0.17.0 was released with them. |
| The schedules of horizons, seeds 200000 to 299999 | One failed, in which [a replay stood still](../bugs/engine/bug-a-stand-in-and-a-survivor-waited-for-each-other.md). |

## 0.18.0

| Check | Build | Result |
| --- | --- | --- |
| The shared check of histories, seeds 96001 to 96017 | 0.17.0 | No loss or wrong result. In one, a `resume` forgot a host at a swapped address, which is mended. |
| The same, 13 trials and 31 of ended runs | While the votes were mended | One found that `collect` can report a false loss if every vote is lost during a `free`. That is a known issue. |
| The storm, about 8,000 new seeds | Several builds | One failed, by the storm's own count of copies. |
| The schedules of horizons, about 14,500 seeds | Three builds | All passed. |
| corvid-store on 40 hosts | 0.17.0 and a9c5371d | [It kept its digest through every fault](../decisions/cluster/limits-on-forty-hosts.md). |

The checks of the last commit ran beside its CI, so they are not here.
