# How a whole history is chosen over a broken one

**Problem.** In one of 20,000 storms, a single rolled-back disk let two hosts cut off the unsaved end of a log that a third host's ledger named. That ledger prevailed, and the run failed for good. The same can befall a checkpoint's pieces and final files. A detached run also failed if a longer history had lost a log.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| Prove an epoch's first commit before anything is removed, and break ties by the newest proof. | It costs each recovery a round of syncs. Both ledgers may be proven, and the broken one is the one that came first, which no ledger shows. |
| Remove nothing until the new epoch has saved more. | A recovery on full disks needs that room before it can restore. |
| Give a host no ledger until it has the files. | Every recovery would wait for its repair before it could take a checkpoint. |
| Ask the hosts what they have, whenever two ledgers are of different branches. | Chosen. It costs nothing unless such ledgers meet. |

**Why it is safe.** The coordinator begins without the hosts of the broken history, and needs its quorum among the rest. That is an election in which those hosts are silent. It later heeds any ledger of theirs but the very ones that it has judged.

**A wrong guess.** The first plan trusted the lengths in the hosts' lists of files. But a log that is cut back gets a ledger appended, and the cut log was long enough to pass.

**Deputies.** A command keeps out a host that has saved more, until the run has come as far. A deputy cannot, since the caretakers and `stop` know nothing of files, and would go on taking that host's ledger. So it takes the host in at once, and gives up a longer history only when all its hosts have answered without the log.

**A second wrong guess.** A host that did not answer a read was taken to lack the log. [That gave up a whole history](../../bugs/cluster/bug-a-whole-history-was-given-up-for-a-slow-disk.md).

**`stop`.** It knows nothing of files either, so [it waits for a deputy's choice](../../bugs/cluster/bug-stop-chose-between-two-histories.md). The wait is bounded, since `stop` must work for hosts that cannot reach each other. If no deputy has chosen by then, it can still pass on the broken ledger.
