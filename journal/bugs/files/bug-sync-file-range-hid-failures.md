# `sync_file_range` reported no failed write

**How it showed.** On a disk that failed every request, a `sync_file_range` that wrote and waited returned 0. In a VM it gives `EIO`, and the next `fdatasync` succeeds.

**Cause.** The call starts its writes in the background, where nobody hears of a failure, and its wait asked only when they would end.

**Fix.** Under `failed_sync: clean`, a wait asks the same account of failures as a sync does, and so uses the news up, as on Linux. Under `dirty` the disk remembers which pages
failed, and a wait writes them again: it then fails, or its success is true. That set replaces a count of all the disk's failures, by which commits had guessed at the same thing.

**Test.** `test_sync_file_range_tells_of_a_failed_write_when_it_waits`, beside a VM.
