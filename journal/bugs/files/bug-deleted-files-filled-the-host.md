# With a kill to come, deleted files filled the host's disk

**How it showed.** A guest with a disk of 32 MiB that wrote and deleted temporary files took the host's room without end.

**Cause.** The journal kept every deleted file whole until the next sync.

**Fix.** Between two syncs the journal keeps only the first change of each name, so a file that came and went is freed. A
deleted file that a kill can bring back drops the bytes that it would then not have.

**Test.** `test_power_loss.py`: `test_the_host_keeps_no_bytes_that_a_kill_could_not_bring_back`.

**Cost.** None. The journal still keeps a few hundred bytes for each new name until a sync.

**Tries at breaking it.** A file with unsynced bytes was deleted while only an `O_PATH` descriptor or a mapping held it, and
others were exchanged and relinked. No byte was dropped early, and a kill brought back what was synced.
