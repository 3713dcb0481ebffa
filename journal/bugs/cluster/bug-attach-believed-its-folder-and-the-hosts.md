# `attach` passed a gutted folder, and overlooked rolled-back hosts

**Showed as:** it said "completed", with status 0, of a folder without its tapes. And after all hosts were restored from a backup, it wrote `copies: 2` for 163 s of which they had 35 s, with no warning.

**Found by:** a tester of the cluster (model-run).

**Cause:** only `resume` audited a folder that said `completed`. In mid-run, `attach` took a conflict with the folder for a reason to try again later, and copied the deputy's count of copies, which knows nothing of the folder.

**Fix:** `attach` audits too. If a majority of the hosts is behind the folder or of another history, it warns, and `copies` is 1 until a gathering succeeds.

**Test:** `test_attach_audits_a_folder_that_says_completed` and `test_attach_says_at_once_that_the_hosts_were_rolled_back`.

**Failed tries and cost:** none failed. Fewer hosts than a majority cause no warning, since they may be just those that the run has left out.
