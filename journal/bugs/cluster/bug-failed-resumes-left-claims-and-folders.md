# A failed `resume` left a false `copies`, and a killed one its folders

**Showed as:** `copies` stayed 2 though every host had lost the run. A killed `resume --as-new-run` left a folder on each host.

**Found by:** testers of recovery (model-run).

**Cause:** empty hosts were taken for another cluster, and only the killed command knew the new id.

**Fix:** `hosts.json` shows whether the empty hosts are the run's own. The results folder notes a try's id while it lasts, and the next `resume` removes that try.

**Test:** `recovery/test_failed_resumes.py`.

**Failed tries and cost:** a try that already has a ledger is only named in a warning, since another coordinator may have gone on from it.
