# When disks forget

## The problem
A disk that is rolled back while its agent is down forgets its promises. We saw three ways in which that, or a host that
had been left out, gave a wrong result without a word.

- With `cpu: measured`, host0 of two went on alone and then died. `resume --as-new-run` from host1 went back three
  seconds, and the folder kept what it had shown. A counting guest's numbers jumped, and `verify` passed.
- With every disk rolled back, a plain `resume` did the same, and reused an epoch's number, so two runs shared a tape.
- One rolled-back disk and a partition gave two coordinators a quorum each, under one id.

## Why it is not prevented
We looked for something that a rollback cannot undo. A vote could be tied to its file's inode and change time, but a
snapshot of a block device restores those too, and a results folder with its agents may be moved or copied. A host could
lose its vote whenever its agent restarts, but then no run would survive a power loss of the whole cluster. So a fork is
found and reported. None of the options on this page was built twice: each loser fails a case that we can name.

## Between hosts: ancestors
The first idea was to compare logs and checkpoints: a host with a checkpoint that the run lacks knows better. That is
wrong. A host may have accepted a ledger that was never committed, and the run rightly went on without it. An alarm needs
proof of a commit.

Ledgers are proposed one at a time, so number *n* of an epoch proves that *n* - 1 was committed. Each ledger now lists the
version that each of its epochs went on from, 16 bytes an epoch. Of any two, the newer must descend from the last commit
that the older proves. Every seeded schedule without several rollbacks now also asserts that no alarm is raised: over
10,000, with lost and doubled messages and rival coordinators.

The proof lags by one commit. We could commit once more after each checkpoint, but a coordinator can die before that one
too, and the results folder already covers the gap.

A measured run fails on such a finding, although its own history is sound. Going on would make the other history's hosts
members, and members drop the logs that the ledger does not name. A run that repeats only warns.

## Between hosts and the folder: tapes
We first meant to store the last published ledger's version in the folder. That costs a sync at each checkpoint, says
nothing about folders of earlier releases, and is too strict after a `collect`, which may show a ledger that is never
committed. The tapes say enough: in a measured run each must end no later than the point from which the ledger's next
epoch went on. Only the coordinator's part of an epoch's name was missing, and `origins.json` gains it once an epoch.

On a conflict `--as-new-run` could have moved the old results aside. It refuses, since a script that follows
`guests/*/stdout` would otherwise see output taken back.

## Checking repeats beside a measured guest
One measured guest used to turn the comparison off for all. Marking every guest that can reach a measured one would keep
almost nothing, since networks are connected. But a modelled guest is a function of the packets that it receives, and
those have a hash for each interval. So it is compared until that hash first differs, and the repeat then replaces what was
remembered. Two things would have raised false alarms: a measured guest can move the end of the run, which cuts everyone's
last interval short; and a coordinator that catches up must skip epochs from before the checkpoint's, whose difference
began in intervals that it no longer holds. A guest whose only change is in the payloads that it sends is not caught.

## Copies that rot
Logs were checked only when an epoch began. Deleting a host's logs of an earlier epoch left "Saved on two hosts" standing.
An agent now looks at its logs before it accepts a ledger, which is one `stat` for each, so `saved_until_ns` cannot move
past such a loss. For damage that leaves no trace the logs are read again. Doing the last reading inside the last commit
was simpler, but a long one would look like a hung disk, so it is an order of its own, in the background.

## Syncing the results
`guests/` of 1,200 guests, on ext4, on a machine that was busy with builds; the median of three:

| how | ms |
| --- | --- |
| One `syncfs`, which also waits for everyone else's data | 1,444 |
| `fsync` of each file and folder in turn | 1,939 |
| The same on 8, 32 and 128 threads | 345, 161, 135 |
| 32 threads, after starting all writes, and without empty folders | 102 |

The last is used. In mid-run only the tapes and the manifest are synced, since `guests/` can be made again from them.
