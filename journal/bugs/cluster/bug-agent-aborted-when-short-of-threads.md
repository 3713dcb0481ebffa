# An agent aborted when it was short of threads

**Found by:** a tester of limits.

**Showed as:** it died of `SIGABRT` with "terminate called after throwing an instance of 'std::system_error'".

**Cause:** `in_parallel` threw if it could not start a helper, and `ProgramCopier`'s thread caught nothing. A worker's listener, which starts the thread that writes a checkpoint, had the same flaw.

**Fix:** `in_parallel`, the keeper of blocks and the spool do with the threads that they get. The listener reports the failure. A worker whose listener cannot start is killed and reaped, since it would count against the limit for good.

**Test:** `InParallel.DoesAllTheWorkIfNoThreadCanBeStarted`.

**Cost:** none.
