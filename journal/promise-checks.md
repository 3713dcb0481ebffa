# Checking the promises after the mending of 0.3.0's bugs

## The check
A second checker, which is not in this repository and shares no code with `tests/checker`, held the program to
[what 0.3.0 promised](promises-as-of-0.3.0.md). A trial draws an experiment and faults from its seed. It runs the experiment
undisturbed, and then on agents that each have their own process, network and small disk, while it hurts them. What guests sent
and got back, and all that the results folder showed, is recorded and then judged.

This check was of commit d7e9dfe, with seeds 1001 to 1200 and no breach left out. Other work kept the machine's 32 cores at a
load of about 40 to 320. The 200 trials did 813 faults, and 29 had VM guests.

| trials of each | kind of fault |
| --- | --- |
| 20 | One host at a time; faults that overlap a recovery; a power cut of all machines; at the start and the end; with VMs |
| 10 | The coordinator; up to forty restores; `cpu: measured`; in a move; a shared cluster; two hosts; local hosts; a host's file that changes; several disks rolled back; a study |

## Results
**18 of 200 trials broke a promise,** from two causes. On 0.3.0, 12 of 60 did, and nearly all if results that were not synced count.
No trial lost saved records within the promises, gave another digest, or hung. Six runs could not go on once most of their disks
had been rolled back, which P22 allows.

| promise | trials | breach | cause | since |
| --- | --- | --- | --- | --- |
| P46, reported as P5 | 17 | Packets that a paused guest still kept at the run's end were `in_flight`, and counted as neither delivered nor dropped. It needs no host fault. | New, from the [mend of those packets' fates](bug-packets-of-a-paused-guest.md): readers took the run's end for the end of what was saved so far. | Mended in 3768a3f. All 17 seeds pass on ae2dc0a. |
| P19 | 1 (seed 1003) | A failed `resume` gave figures up to 1.6 s, and said that 1.3 s were saved. All 1.6 s were. | The coordinator died between its manifest and its summary. The next took what was shown from the first, and what was saved from the second. | Mended in 86af446b. A test that forces that state fails on ae2dc0a, and passes on 41455767. |

The checker itself was mended in two places. It still finds all 21 violations that it can plant in a sound record.

- It took the last column of `runs.csv` for `folder`, and a new column had come after that. It finds the column by name, and the ten
  studies were run again. `folder` is last again since ab1fa56.
- In seed 1046 it began a `resume` that was meant to be refused, just after it had killed the coordinator. That one rightly took
  over, and the checker's next was refused, which it called a breach of P23 and P34. It leaves that fault out once the coordinator is dead.

Of 170 reproductions of 0.3.0's bugs, 168 were right on d7e9dfe. The other two were prices that were still open there:
[mapped files](bug-mapping-pays-for-the-wrong-pages.md), and [forked and shared pages](bug-work-on-many-pages-is-free.md).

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
- The promises that the list marks **no** or **part**: above all TCP's accuracy, prices, bad input, and most of P62 to P86.
- Commits after d7e9dfe, but for the seeds that were run again.
- Real machines. Hosts shared one kernel and one CPU, their disks were in memory, and power cuts were modelled from their syncs.
- Large runs, and a real shortage of memory.
- Rare races. A seed fixes the faults but not their instants, so a seed that passes again proves little by itself.
