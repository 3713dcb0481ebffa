# An exit dropped an asynchronous sync

**Showed as:** data that a process had asked Linux AIO to sync was lost at a later `kill`, if the process had exited or called `exec` meanwhile.

**Found by:** a developer, by reading (model-run).

**Cause:** the requests were destroyed with the process.

**Fix:** the file system keeps them until the disk is done. Unlike on Linux, the exit does not wait for that.

**Test:** `files/test_calls_at_the_disk.py`.

**Failed tries and cost:** none.
