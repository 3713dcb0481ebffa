# `disk.writeback` saved changes through a dead disk

**How it showed.** A write survived a `kill` though every request since had failed.

**Cause.** Its timer marked everything as synced, with no work for the disk.

**Fix.** It runs a real sync of everything, and tries again if that fails. It runs whether or not a `kill` is to come, so
that a later event changes no earlier time.

**Test.** `test_power_loss.py`: `test_writeback_needs_the_disk`.

**Cost.** It takes the disk's time, as on Linux.

**Tries at breaking.** Stores through a mapping, open and closed, a rename, a write with `sync_file_range`, and a disk that died in
the middle of the write-back. Each change was lost if the disk stayed dead until the kill, and saved if it came back in time.
