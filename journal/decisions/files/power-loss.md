# What a power loss takes

## The problem
`kill` must lose what was not synced and keep what was, for files that may be mapped, and at no cost to the many guests
that never lose power.

## Contents: undo, not redo
We weighed two designs, and built the second.

- A page cache over a durable copy. Every write is made twice, once at `write` and once at `fsync`, and a real mapping
  cannot see two layers.
- One live file, and a log of the synced bytes that have been overwritten or cut off since. `fsync` empties the log, and
  a power loss plays it back. Appending saves nothing, since cutting the file to its synced size undoes it.

The scenario says in advance whether a guest will lose power again, and one that will not keeps no log at all.

## Stores to a mapping
Stores to a shared mapping cannot be seen without faults. So at first a file that was mapped for writing was saved
whole, at the mapping and after each sync. Timing a guest that syncs one page at a time, as LMDB or a mapped commit log
does, showed what that costs: 200 `msync` calls on a file of 100 MiB took 14.0 CPU seconds, and the time grows with the
size multiplied by the syncs.

We thought of dropping the mapping's pages after a sync, and asking the host later which have come back. But the host
may drop a written page by itself, and a missed store would be a wrong answer.

So in a guest that is to be killed the host keeps such a mapping read-only. The first store to 64 KiB of it faults, and
saves that stretch. The same run takes 0.38 s, with the same digest. After a sync each process closes its stretches
again, just before it next runs. Stretches double after every 128, since a program that writes all over a large file
would otherwise split it into more mappings than the host allows.

## Names: ext4's rule, not POSIX's
POSIX lets a new file vanish, though it was synced, unless its folder was synced too. ext4 commits one ordered journal,
so any sync saves every earlier rename and creation. The strict rule would find more bugs, but it would also lose files
that survive on the machines that labs use, and the first test that anyone writes (create, write, `fsync`, kill) would
fail. We follow ext4, also in the bytes that it takes along: see
[bug-replaced-file-came-back-empty.md](../../bugs/files/bug-replaced-file-came-back-empty.md).

For contents we are stricter than Linux, which writes dirty pages back after 30 s: an unsynced write is lost however
old it is. A result should not hinge on whether the kill came at 29 s or 31 s. Only the cost of a later sync takes
account of write-back.

We had assumed that storage software syncs whatever it needs. ZooKeeper does not sync its first snapshot, and will not
start without it, so under our rule it never survived a kill. `disk.writeback` gives Linux's behaviour to a scenario
that asks for it.

## How we know
A seeded property test compares the undo log with a plain copy, over random writes, truncations, syncs and roll-backs.
Another has two processes store to one mapped file and sync each other's changes, and compares checksums across a kill.
End to end, PostgreSQL keeps every confirmed commit across a kill, and loses some with `synchronous_commit=off`.
