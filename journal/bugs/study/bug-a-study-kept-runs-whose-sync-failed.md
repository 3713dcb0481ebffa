# A study kept runs whose sync had failed, and removed sound ones

**Showed as.** After such a fault, `resume` failed once for each file and then succeeded, and after a remount no run verified. Under another boot id, even a refused command deleted finished runs, with the user's files in them.

**Found by:** a tester of file systems, and one of the tools.

**Cause.** The study judged its unsynced runs by the boot id. In the same boot it just synced again, and in another it removed them all. It also passed over every error but EIO.

**Fix.** Such a run is [taken up as any folder is](../../decisions/files/after-a-failed-sync.md). It is kept if it has ended, verifies, and has its host's logs whole. Otherwise only the run's own files are removed.

**Test.** `studies/test_failed_syncs.py`.

**Failed tries and cost.** The first fix removed every listed run. That lost finished runs whenever a study was killed.
