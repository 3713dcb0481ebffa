# A damaged last copy lost the run

**How it showed.** A copy rots, with its size and times as they were, and the other is lost before the next reading. If it was a piece of the checkpoint, the run
failed with `both copies of`, and so did every `resume`. If it was a large file of the scenario whose original had changed, that file was gone; a worker that met the damage
even emptied the copy. A log was lost to two flipped bits 64 KiB apart.

**Found by:** a reading of the manual for limits that excuse lost data, and a tester of [the first parity](../records/bug-records-are-saved-onto-a-rotten-log.md) (model-run).

**Cause.** Only logs and `setup` had parity, with one check for each column. And nothing used the fact that a run which repeats can be made again from its `setup`.

**Fix.**

- A run that repeats gives up a checkpoint of which a piece is lost, and goes on from time 0, as it does for lack of room. It does so again only once it has shown more, and
  [only if no host is away](bug-a-repeat-removed-the-only-way-on.md).
- That repeat was never compared before the old checkpoint, for lack of room either, since the coordinator forgets those hashes. It now reads them from the folder's tapes again.
- If a log is lost, `resume --as-new-run` starts from time 0, and is compared with the folder. The old id cannot do that, because its ledgers say that the log is saved.
- Large files have parity, which runs share as they do the file, and holes take no room in it. A worker that meets damage cuts off only the sums. The host is then sent the file
  as before, if need be from its own copy, mended on the way.
- Pieces have parity in a run with `cpu: measured`. It is made in the reading that checks a new piece.
- Parity has half the columns and two checks for each, as RAID 6 does. In the same room it mends all that it did, and any two blocks. A word that 0.5.0 left at 0 tells the two forms apart.

**Tests.** tests/e2e/test_last_copies.py, `test_a_last_copy_with_two_bad_blocks_in_a_column_is_mended`, and `ParityTest`, which also writes 0.5.0's form.

**Not taken.** Parity for the pieces of every run, which would add to each checkpoint's cost and room to save only time. Reading a copy once more before a host is left out or a third
copy is removed: a lost host gives no notice, and rot just after any reading costs the same.

**Cost.** A fifteenth more room for large files, and for the checkpoints of a run with `cpu: measured`. A run that sends 1 GiB took 2.9 to 3.1 s instead of 2.6 to 2.9, on a busy machine.
A repeat from time 0 holds about 100 bytes for each guest and 100 ms in which it did anything, until checkpoints have passed that time.

**What no fix can do.** Say that the other copies are gone, and that damage overwrites more bytes of the last one than its parity has. There are more ways to fill those
bytes than there are parities, so two files that differ only there have the same parity and checksums. After the damage the disks are alike for both, and whatever is made of them is wrong
for one. More parity moves that line, and at a whole copy it is a third copy, which can be damaged too. So the bytes can only come from running again. That gives a log or a
piece of a run that repeats, but not to `collect`, which runs nothing. It cannot give those of a run with `cpu: measured`, which hold the host's timings, nor a large file, which is an input.
Each such loss is found by a checksum and named, and all before it is kept. tests/e2e/test_remaining_losses.py has each case, expected to fail.

**The same in numbers.** A MiB is 256 blocks of 4 KiB, with 16 blocks of parity and their checksums, which are under 4 KiB. Damage that overwrites 18 blocks leaves 2^589,824 possible originals, and all that is stored about them has at most 557,056 bits.
So on average at least 2^32,768 originals fit, and no code of this size can choose. The best code of this size, Reed and Solomon's over the whole MiB, would mend any 16 blocks, where ours mends any 2 and any 16 in a row.
That gains only where a MiB has 3 to 16 scattered bad blocks. If each block rots by itself with a chance of one in a million, three fall into one of the 8 columns of a MiB with a chance of 8 × C(32, 3) × 10^-18, or 4 × 10^-14: once in 24 EiB of last copies.
Damage that comes in bulk, as the tests' does, passes 16 blocks as easily as 2. So a better code would change a stored format and mend next to nothing more. `copies: 3` is the remedy that scales with the damage.

**Open until [hosts were refilled](../../decisions/cluster/refilling-hosts.md),** from a tester of the cluster under faults. A try of `resume --as-new-run` that fails, as the first does when a log is lost, leaves its folder on the hosts, whose links keep the old
checkpoint's room. A warning names it. No message removes a run from a host.

**A fix for that was built and dropped,** because it removed saved records. If a try failed before its results folder took the new id, its coordinator asked the hosts to remove it. Each did so if
every file that the try had taken over was still a hard link of the old run's. That freed the room, and its two tests passed 20 times of 20. A tester of the fix (model-run) found that it held for a try that failed
after saving more, for hosts that were away, for a host that had fetched pieces, and for a second try. Then the tester stopped a try's coordinator with SIGSTOP just after the hosts' first vote, and went on from
another machine with `resume NEW --cluster FILE --run ID`, with the id from a host's `runs/`. That run saved 3 s more, or completed. When the first coordinator woke, it failed with "another coordinator has taken over
the run", and had all three hosts remove that run: `collect` found nothing, in 4 runs of 4. With the first coordinator killed instead, or with 0.5.0, `collect` found all of it. A coordinator knows only that it has shown nothing
itself, and the hosts did not look at files made since. A safe fix needs the hosts to agree that no other coordinator has gone on with the id, including those that missed its epoch. That was not built: the bug costs only room.

**Tries at breaking:** by a tester of the fix, model-run. Two worked: [a repeat while a host was away](bug-a-repeat-removed-the-only-way-on.md), and
[a new run after a host's file had changed](../records/bug-a-new-run-from-time-0-forgot-the-logs.md). The parity of a piece also stayed for good if its agent died between removing the two, so pruning now
looks through the parity too. These held: logs and a `setup` that 0.5.0 wrote, mended by its parity; a new run from time 0 among the old run's later logs, which then lost its votes;
one that was killed as it repeated, and then collected and resumed; three runs that had shared a warm-up; and four runs of Redis, each with five random faults of pieces, agents and the coordinator.
