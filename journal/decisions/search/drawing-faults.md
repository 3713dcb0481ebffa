# Drawing faults, and aiming them

**Drawn and aimed faults were taken out before 0.16.0.** Commit 299ab9cb has the code.

## Problem
With hand-written faults, planted bugs that need a narrow window took 420 to over 2,000 runs. The target was 100 runs on three of four, 500 on each, with no hint, and no more CPU time than by hand for four real bugs.

## Decisions
**All that is drawn becomes plain events.** The generator writes the same nodes that a file would, and the ordinary reader reads them. So `events`, `shrink` and saved states needed nothing new.

**A guest strikes itself, and the network is not told.** A kill that links knew of would need the 100 ms of news. A strike is one more entry in the guest's own timeline, so it merges with other kills and pauses, and lies in the
checkpoint. The price is that the trace calls a packet delivered although its guest was off.

**Rare things are found by novelty, not by a drawn kind.** The prototype drew a packet's size first. That cannot see a rare type among messages of one size, and a drawn kind is mostly absent. Here a watch counts only calls that have not followed the same
call before, and packets with an unseen value at a place that has had few. Counting the first of every value failed on paper: the first ten packets are all new, and so is each digit of a counter. Hence the rule of 16 packets for each value seen.

**Events are optional.** Nothing tells how long the workload is, so the schedule fills two thirds of `duration`, and the run does not wait for what is left.

**The reseed comes as the clients start,** since a client seeds its own generator once. Any later, and three seeds in ten never sent the request that late-delete needs.

**Calm is earned.** The first generator drew lengths from the duration alone. With a 12 s workload in a 60 s run, 3 of 64 runs of etcd made too little progress, and so failed with no bug. Now an episode may last only as long as there has been more calm than storm.

**Reordering, duplicates, clock steps and disk errors are not drawn by default.** The mended rename-gap, like many programs, takes a repeated answer for a wrong one.

## Numbers
Runs for each failure, by `benchmarks/bugs/search`, in 200 to 400 runs. A cell rests on 2 to 100 failures, so trust only gaps of two or three times. Blank is not tried.

| Generator | torn-transfer | rename-gap | stale-cache | late-delete | early-answer | second-crash | same-ticket | late-snapshot | double-vote |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to six unrelated long watches | 10 | 100 | 40 | 100 | | | | | |
| Ambushes on successive new things; crashes and kills weigh most | 8 | 19 | 100 | 17 | | | | | |
| [Stalls](stopping-threads.md) drawn again | | | 13 | | 150 | 10 | over 300 | 60 | 100 |
| Stalls before stores; a delay after disk calls | | | 9 | | 60 | | 3 | | |
| Twice as dense, and all outages in a third of runs; new seeds | 10 | 19 | 19 | 67 | 40 | 10 | 4 | 57 | 21 |
| Half of the ambushes have few other faults; new seeds | | | | 44 | | | | | |

The last five bugs were written after the second row, and the third row is their first trial. Two changes then followed from them, so later rows are no longer a test on unseen bugs. No mended server failed in 120 runs each.

Real bugs, in CPU seconds for each failure, on the same overloaded machine. The generator changed a little between these searches.

| Bug | `faults: auto` | By hand, here | By hand, with 0.13.0 | Mended, with `auto` |
| --- | --- | --- | --- | --- |
| etcd-watch-gap | 31 (4 of 32) | 6.6 (11 of 24); 8 of 30 runs over other workloads | 10 of 40 runs | not run |
| etcd-lost-write | 27 (8 of 48) | | about 90 (4 of 100) | 0 of 20 |
| nats-power-loss | 8.1 (12 of 32) | 8.1 (5 of 24) | 13 of 40 runs | 0 of 20 |
| zookeeper-lost-write | About 200 (1 of 6), and 400 (1 of 12) with the first generator | | 3 of 10 runs | not run |

Drawing only some kinds for each run helps bugs that other faults hide, and costs the easy ones: the hand-written schedules have a kill in every run, and that is what these need. Stalls, slow CPUs and more restarts also make a run dearer.

## A run's fixed cost
The target of 0.05 CPU s for a run of those small servers is **missed**. It takes 0.14 to 0.2 on a machine with a load of over 100, where 0.15.0 takes the same. A profile of a study has no peak:

| Share | Where |
| --- | --- |
| 32% | The run's command: loading 22 libraries, TLS, and some 25 files that are each synced |
| 29% | Its agent: the same loading and TLS, a thread for each core's traits, its ledger, votes and parity |
| 25% | The worker, of which the guests are less than half |
| 9% | The study itself |

With no syncs a run took 0.148 where it had taken 0.181, on tmpfs 0.156, and with one core 0.177. Three small things were removed, which the profile put at 5% together: the study's look at its folder every 2 ms, a cleared buffer for fetching files, and a file that was read by doubling.
Their gain was below the noise. Only one process that screens many runs, with no agent and no folder, and repeats the failed ones in full, could reach the target. It was not built, since [every run of a study is promised a whole folder](../study/cheap-branches.md).

## Not tried
Guidance by coverage. Aimed faults in VMs, whose calls the worker does not see.
