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

Stores to a shared mapping cannot be seen without faults. So a file that is mapped for writing is saved whole (but for its holes), at the
mapping and after each sync. That is slow for a large file that is written through a mapping and synced often, in a
guest that is to be killed. etcd maps its database only for reading, and PostgreSQL maps no data file.

## Names: ext4's rule, not POSIX's
POSIX lets a new file vanish, though it was synced, unless its folder was synced too. ext4 commits one ordered journal,
so any sync saves every earlier rename and creation. The strict rule would find more bugs, but it would also lose files
that survive on the machines that labs use, and the first test that anyone writes (create, write, `fsync`, kill) would
fail. We follow ext4.

For contents we are stricter than Linux, which writes dirty pages back after 30 s: an unsynced write is lost however
old it is. A result should not hinge on whether the kill came at 29 s or 31 s. Only the cost of a later sync takes
account of write-back.

We had assumed that storage software syncs whatever it needs. ZooKeeper does not sync its first snapshot, and will not
start without it, so under our rule it never survived a kill. `disk.writeback` gives Linux's behaviour to a scenario
that asks for it.

## How we know
A seeded property test compares the undo log with a plain copy, over random writes, truncations, syncs and roll-backs.
End to end, PostgreSQL keeps every confirmed commit across a kill, and loses some with `synchronous_commit=off`.
