# A folder's sync skipped the pages that were written early

**Found by** a tester of the journal's new timing, before it was released.

**How it showed.** A program wrote a file, synced its folder, had the pages written with `sync_file_range` or by closing a file that it had
emptied, and synced the folder again. A `kill` then lost the pages, which 0.16.0 had kept. And on `like: hdd`, the second of two appended
logs was synced in 20 ms, against 32 ms in a VM.

**Cause.** A commit counted as empty unless some call had changed an inode since the last one. But a page gets its place only as it is
written, and that too is an entry in the journal.

**Fix.** The journal notes such placements. A folder's sync is skipped only if the journal has no entries and no early write awaits a sync.

**Test.** `files/test_what_a_sync_saves.py` and `files/test_sync_times_beside_linux.py`.

**Cost.** None.
