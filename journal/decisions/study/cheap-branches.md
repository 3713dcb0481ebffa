# Many short runs from one state

## Problem
A schedule of faults on Valkey Cluster took 1.43 s from time 0, of which only 0.5 s came after the first fault. Going on from a
warm-up gained little: each run translated the same code again, and made about 230 syncs. At 30 runs a second, that is 7,000 syncs a second on one disk.

## Options
**An engine of its own for branches**, with no agent, that keeps only output and a digest. It would have the least fixed cost. But a check's command needs
guests' files, every run of a study is promised a whole results folder, and the checks that all runs read the same host files would be needed twice. Not built.

**Forking a warm worker.** Arenas, translations and the exchange are shared mappings, and guests' files and host processes do not come along. Not built.

**Making an ordinary run cheap.** Built, in two parts.

- Translations lie in one memory file, and are named by the contents of what they translate. The first worker to finish writes that file's pages out, and
  later workers read them in at the same address. That is 16 MB for Valkey, 43 MB for etcd and 86 MB for ZooKeeper. A warm-up does not write them, since it has
  not run the code of a failover. The share of a branch's wall time that goes on translating fell from 0.15 s to 0.05 s.
- With one host nothing counts as saved, so such a branch syncs nothing for 30 s. The study syncs the folders of those that have ended, each second and all at
  once, and lists the rest under the machine's boot id. One `syncfs` would be simpler, but waits for everyone else's writes too.
  This was [later undone](../../bugs/study/bug-a-studys-run-completed-before-its-sync.md), but for the trials of `shrink`.

## Numbers
On eight cores of a machine whose other 24 were overloaded, and without link-time optimisation, which 0.6.0 had. The parts were not timed apart, other than above.

| study | 0.6.0 | now |
| --- | --- | --- |
| 100 Valkey schedules | 32.3 s, 236 CPU s, 28 warm-ups | 16.1 s, 105 CPU s, one warm-up |
| The next 100, at a load average of several hundred | 40.0 s, 216 CPU s, 28 warm-ups | 26.2 s, 113 CPU s |
| The next 100, at about 130 | 36.0 s, 210 CPU s, 26 warm-ups | 20.2 s, 113 CPU s |

So the goal of twice as many was met in one round of three. Studies of 24 seeds, which share only translations, showed no gain: they took 41 and
42 CPU s, against 41 and 35 for a build from before all of this release's changes to checkpoints and records. In one build, three runs from time 0
took 5.8, 5.2 and 6.5 CPU s without inherited translations, and 4.9, 5.1 and 5.6 with them.

`slow-start` of `benchmarks/searching.py` gave 25,100 schedules an hour over 80 schedules, against 3,400 from time 0: 7.5 times as many.

## What is left
A branch of no length still costs 0.29 s, so a store whose whole run takes under about 7 s gains less than sevenfold. Making files and folders is a sixth of
that, copying programs into memory an eighth, restoring guests' memory an eighth, and reading programs for their fingerprints a twentieth.
An agent that served a whole study could keep the copies and the fingerprints.

## On 32 quiet cores
Of a study's CPU time, 32% was guests' translated code, 24% the worker's own, 15% the worker's system calls and page faults, and 26% the command and its agent.
No single part of the last two was above 4%. Two parts were removed, and were timed only together.

- Each run copied 41 MB of programs into memory, for about 3%. Now it takes them from a run that is still going, through notes in the study's folder.
- A run from a state counted as recovering, so it took a checkpoint after one second. A third of the runs did, on a busy machine.

| Seconds for | 0.6.0 | 0.8.0 | now, without link-time optimisation |
| --- | --- | --- | --- |
| Three sets of 100 Valkey schedules | 9.76, 9.64, 8.25 | 5.18, 4.97, 4.57 | 4.98, 4.78, 4.34 |
| Their CPU time | 214, 240, 218 | 113, 109, 98 | 102, 99, 94 |

That is 1.96, 2.02 and 1.90 times as many as 0.6.0's. A third of the cores are idle on average, during the warm-up and the last of four waves.
A warm-up that handed on its translations would shorten the first wave. That was not built.
