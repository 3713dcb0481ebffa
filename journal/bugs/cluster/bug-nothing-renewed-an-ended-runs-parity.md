# Nothing renewed the parity of an ended run's logs

**Found by:** a developer, by reading.

**Showed as:** lost parity of logs stayed lost after `collect`, and so did that of final files on a run's only host.

**Cause:** only final files were checked with `read_and_renew_parity`, and a run with one host was not checked at all.

**Fix:** `CopyCheck` says whether the run has ended. The agent then renews the parity of logs, volumes and sent files too.

**Test:** `Age.CollectRenewsTheParityOfAnEndedRun`.

**Cost:** `collect` of an ended run on one host reads that host's files once.
