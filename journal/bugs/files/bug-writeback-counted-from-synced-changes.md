# `disk.writeback` counted from changes that had been synced

**How it showed.** With `writeback: 3s`, a program synced a file, changed it at 2 s, and was killed at 4 s. The change survived. An event that set
`writeback` late in a run saved everything at once. So a missing `fsync` could go unnoticed.

**Found by:** a review of [the fix for such events](bug-writeback-event-ignored-earlier-writes.md) (model-run).

**Cause.** Only writeback's own syncs started the count afresh.

**Fix.** Each file keeps the age and the span of its unsynced bytes, and the volume the age of its uncommitted names and attributes. When the time is up,
the count starts again from the oldest of these.

**Test.** `test_writeback_counts_from_the_oldest_change_that_is_still_unsynced`. 60 drawn schedules of writes, syncs, deletions and events agreed with a model.

**Failed tries and cost.** None failed. Digests change where a guest with `writeback` also syncs. Some ages were still too high, which
[a later fix](bug-writeback-saved-changes-early.md) mended.

**Tries at breaking.** A tester (model-run) mixed stores, writes, `msync` and `fsync` under `writeback: 70ms` until a kill. The digest and the files held on
one, two and four hosts, and through a restore.
