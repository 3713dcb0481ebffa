# Calls that waited for the disk did not hold their file's position

**Showed as:** four threads wrote 1,089 records through one `O_DSYNC` descriptor under errors, and its position was at 1,140. An `lseek` moved another thread's waiting `read`.

**Found by:** a tester of guests (model-run).

**Cause:** a failed write took its move back only if nobody had moved since. Linux holds a lock for the whole call.

**Fix:** reads, writes and seeks at the position take turns while one of them waits. The turns go in order, or a thread on one core would take the lock again before any waiter ran.

**Test:** `files/test_calls_at_the_disk.py`.

**Failed tries and cost:** threads that share a descriptor with `O_DSYNC` no longer share a flush, as on Linux.
