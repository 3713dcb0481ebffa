# `verify` passed a summary that claimed too many records or copies

**Showed as:** a mid-run copy of a one-host run passed with an empty tape. So did a run that had ended on its last host, with a summary that was edited to call it saved.

**Found by:** testers of backups (model-run).

**Cause:** a copy was held only to `saved_until_ns`, which is 0 on one host. And the manifest was not written again for a late second copy, so it could not be relied on.

**Fix:** a copy needs all that its summary shows. The manifest is written again, and says so by `tracks_copies`.

**Test:** `results/test_claims_of_summaries.py`.

**Failed tries and cost:** folders of earlier releases lack that key, and are checked as before.
