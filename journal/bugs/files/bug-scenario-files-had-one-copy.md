# The setup and the files sent apart were not kept as two sound copies

**How it showed.** A run that left a large file of its scenario ended "on two hosts", with one copy damaged or never synced.

**Cause.** Only a sent file's size was checked, and no patrol read it or the setup. A join synced only what it had just
received, so a failed sync was not repeated. The error of `sync_file_range` was dropped, and Linux reports it only once.

**Fix.** A join reads each sent file and its sums in full, as does borrowing from another run, and then syncs them all. Every
patrol reads them and the setup, the last one included.

**Tests.** `StoreErrors.DamageToAnyPartOfASentFileIsFoundAndIsNotBorrowed`, `test_a_sent_file_whose_sync_failed_is_synced_before_it_counts`,
and three in tests/e2e/test_saved_copies.py. No test makes `sync_file_range` fail.

**Cost.** Each host reads each sent file when it joins, unless it has just received it, and again before the end is saved.
That holds for every run of a study.

**Tries at breaking it.** Calls on `setup` and `sent/` were made to fail or hang in mid-run, and each run ended with the right
digest. `collect` [counted rotten copies](../cluster/bug-collect-counted-rotten-copies.md) of both, which is mended.
