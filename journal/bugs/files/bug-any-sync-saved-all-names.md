# Any sync saved other files' names

**Showed as.** A store renamed a file, and then only overwrote its log and called `fdatasync`. The rename survived a `kill`. On ext4 it does not, so the store's missing sync went unseen.

**Found by:** a comparison with a VM.

**Cause.** Every sync committed the journal, though only those that ext4 would commit for took the time.

**Fix.** A file's sync commits only as far as the transaction with its own last change, or for `fdatasync` its last change of size or of pages. A folder's always commits.
A transaction ends when it is 5 s old, and any later sync commits that one. A sync with no commit still flushes, so it saves pages that were overwritten directly or by `sync_file_range`.

**Test.** `files/test_what_a_sync_saves.py`. All of 96 drawn sequences left the same names, modes, sizes and sectors as a VM.

**Failed tries and cost.** We thought of committing for free a transaction that holds only times. A later `fsync` would then commit nothing where ext4's does, so that was dropped.
The models in `test_power_loss.py` had to learn the rule. A file's times now stay unsynced after `msync`, so they can start the delay of `disk.writeback`.
