# Syncs that overlapped or failed lost what ext4 keeps

**Showed as.** A file that was renamed over another came back empty, if another thread's `sync` was under way. A failed sync lost earlier `O_DIRECT` writes for good.

**Found by:** a tester of guests' state.

**Cause.** A sync cleared the records of new and directly written pages as it began. One that failed, or that a later one overtook, had saved neither.

**Fix.** A sync now only takes a list of what it will save, and records change when it has finished. A direct write is also kept apart from a later cached one to the same page, which used to be saved with it.

**Test.** `files/test_what_a_sync_saves.py` forces each order. Its drawn test compares with ext4 in a VM.

**Failed tries and cost.** The drawn test caught two mistakes in the fix. A hole before a new page counted as saved, which made the file longer. And all pages past a new one counted as new, which made an idle `fdatasync` commit.
