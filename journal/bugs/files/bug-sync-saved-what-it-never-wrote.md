# A guest's sync saved changes that it never wrote

**How it showed.** Writes and renames made during an `fsync` survived a `kill`, and so did a whole file after one `O_DSYNC`
write or a one-page `msync`. A broken store passed a power-loss experiment.

**Cause.** A sync did its saving as it ended, by emptying the journal and the file's undo log.

**Fix.** A `PendingSync` notes the journal's position and its range as it begins. The undo log has a layer for each step
under way, so syncs may overlap, fail or finish in any order.

**Test.** `test_power_loss.py`: `test_syncs_that_overlap_changes_save_what_they_began_with`, and
`Storage.StepsThatOverlapSaveWhatEachSawAsItBeganAndNothingElse`. Both are seeded, against a model.

**Cost.** A guest that is yet to be killed keeps more bookkeeping for each write.

**Tries at breaking it.** SQLite (three journal modes), Redis with `appendfsync always`, etcd and PostgreSQL each lost no
confirmed write in eight kills, and gave the same result after a host's crash. `test_confirmed_syncs.py` adds unaligned
changes, syncs that fail, AIO syncs, `mremap`, `mprotect`, forked children and reads into a mapping, over five kills and a
restore. Only `MADV_REMOVE` broke it ([its own page](../kernel/bug-hole-through-a-mapping-kept-its-room.md)). The unit test fails if a
sync also saves later changes.
