# `disk.writeback` saved changes through a dead disk

**How it showed.** A write survived a `kill` though every request since had failed.

**Cause.** Its timer marked everything as synced, with no work for the disk.

**Fix.** It runs a real sync of everything, and tries again if that fails. It runs whether or not a `kill` is to come, so
that a later event changes no earlier time.

**Test.** `test_power_loss.py`: `test_writeback_needs_the_disk`.

**Cost.** It takes the disk's time, as on Linux.
