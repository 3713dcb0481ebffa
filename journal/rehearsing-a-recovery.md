# Beginning a recovery before it is certain

## Problem
A silent host cost the timeout, then a plan, a restore, and all that had run since the last checkpoint, one after
another. The other hosts did nothing during the first 5 s.

## Options
| option | a host lost for good | a pause of 3 s |
| --- | --- | --- |
| As it was | The timeout plus the recovery | 3 s |
| Give up after 2 s | 2 s plus the recovery | The same as a loss, and a busy machine does it again and again |
| Recover during the timeout, beside the waiting workers | The longer of the timeout and the recovery | 3 s |

These are by arithmetic. Only the last was built, since only it leaves short pauses as cheap as they were.

corvid-wan ran on four local hosts, one of which was stopped late in the time between two checkpoints. The machine was
shared with other work that changed from run to run, and checkpoints became cheaper in the same release. So the rows
show that it works, and are no ratio.

| build | load on the 32 cores | wall time lost |
| --- | --- | --- |
| 0.2.0 | about 130 | 40 s |
| With rehearsals | about 130 | 10.6 s |
| With rehearsals | about 50 | 6.4 s |

## How it stays safe
A rehearsal runs under the next epoch's name before anyone has promised it. That needed no new rule: nothing counts
before a commit, and workers already started before their epoch's first. If the election then gives other members or
another checkpoint than the rehearsal assumed, a further election ends it. Its workers stop where the clock had stopped,
so virtual time stands still while the host is silent.

It costs a run with no fault nothing. A false alarm costs idle cores some work, and doubles the time to the next
suspicion. It needs room for two sets of guests, and a host without that declines, which leaves the recovery as it was.

## A twin on idle hosts
With `--placement auto`, corvid-wan leaves most of a large cluster idle. A twin there needs no input from the run, since runs
repeat: it is a rehearsal with no suspect, which follows the clock. Ours began afresh from each checkpoint, so that its log stayed
short and an election could take it over like any rehearsal. It is the commit "Keep a twin of the run on idle hosts, if asked, to
try what it saves".

corvid-wan ran on 8 of 18 real four-core hosts. One was stopped as it finished writing its third checkpoint, with checkpoints
4 s apart. These are single runs, all with the right digest.

| design | timeout | wall time lost | a run with no fault |
| --- | --- | --- | --- |
| Release 0.2.0, at its second checkpoint | 5 s | 29.9 s | |
| A rehearsal | 5 s | 8.3 s, 9.2 s | Nothing |
| A twin | 5 s | 5.3 s | Eight more hosts, fully busy. Loaded slowdown 1.50, against 1.47 and 1.62 without |
| A twin | 2 s | 3.3 s, 3.3 s | The same, and a pause of over 2 s costs a recovery |

The twin never caught up, since it is no faster than the run: it stayed behind by the time to commit and restore a checkpoint. So
it missed 3 s even with a short timeout. It would allow rarer checkpoints. But it doubles what every run takes from a cluster that
studies and other users share, copies all of a large state without end, and helps neither one machine nor a full cluster. We
removed it.

We did not build the third design, in which survivors stay frozen and only the lost guests are repeated from logged input. Their
host would repeat them little faster than the run had gone, and every packet between hosts would have to be kept.

## Where a rehearsal's time goes
On those hosts: 0.63 s to suspect, 0.1 s to plan, 0.1 to 1.1 s to fetch packs, 1.2 to 2.3 s to restore, and then the lost work.
The first virtual second of that took 2.4 s rather than 1.4. Workers moved their guests' arenas onto huge pages at different
moments, and each held up all the others. Restored workers now do it together, at their first grant. The checkpoint that
follows a recovery also waits until the lost work is done.

## A host without guests
Such a loss needs no restore, so the term itself goes on without the host. It changes members as an election does, by a ledger
that names both sets. Each growing log keeps its partner unless that is the lost host: a former partner would go on checking a
copy that no longer grows. The schedules then found that the host, on coming back, was taken for a rival
coordinator's, because its ledger was newer than the term's first.
