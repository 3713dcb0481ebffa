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

## A host without guests
Such a loss needs no restore, so the term itself goes on without the host. It changes members as an election does, by a ledger
that names both sets. Each growing log keeps its partner unless that is the lost host: a former partner would go on checking a
copy that no longer grows. The schedules then found that the host, on coming back, was taken for a rival
coordinator's, because its ledger was newer than the term's first.
