# `disk.writeback` saved some changes early

**How it showed.** With `writeback: 3s`, a change that was 2 s old survived a kill, so a store with a missing `fsync` passed its experiment. It took a file
that had been partly synced, mapped for writing or truncated, or a change to bytes or names during a sync.

**Found by:** a review of [the fix before](bug-writeback-counted-from-synced-changes.md) (model-run). Truncation, names and mapping a given file were found
while mending it.

**Cause.** A file had one age for all of its changes, and a change during a sync counted from that sync's start. A store to a dirty page was not seen, so a
mapped file always counted as changed. Mapping a given file for writing set its time of change.

**Fix.** `ChangeAges` keeps an age for each page, in a layer for each sync under way, and `WriteBack` does the same for names and attributes. Sizes and holes
count only as the latter, since the journal saves them. A page is open to a mapping's stores only once that mapping has stored to it, and until it is cleaned
or a sync of it begins. So the kernel sees the first store that a sync does not cover, at an instant that repeats. That also mends
[a file's times](bug-stores-left-the-files-times-alone.md).

**Tests.** `test_writeback_saves_no_change_early` has nine forms, and `test_writeback_saves_these_in_time` guards the other side.
`test_writeback_agrees_with_a_model` draws writes, stores and overlapping partial syncs for 96 boots. The nine forms and the model fail without the fix.

**Failed tries and cost.** The undo log's layers were considered and not used: they exist only before a kill, and differ after a restore. An unsynced
write takes about 64 bytes of the arena. Past 4,096 runs in a file, ages are rounded up to a millisecond so that neighbours join. A store to a page that
`write` made dirty now faults once, as on Linux. Digests change for guests that store to such pages or combine `writeback` with syncs.

**Tries at breaking:** by a tester of the fix, model-run. With no `writeback`, 24 runs drew up to 1,400 writes, stores, holes and partial syncs against a model, and a `kill` left
just what was synced. With it, SQLite kept every commit through four kills, and a restore changed no time in 24 guests that share a mapped file between threads. Nothing broke.
