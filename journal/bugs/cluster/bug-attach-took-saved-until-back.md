# After `attach`, `saved_until_ns` passed what the folder had, and then went back

**Showed as:** a second `attach`, which found no majority, raised the summary's figure from 112.4 s to 155.1 s, with no more records. A failed `resume` put it back.

**Found by:** a tester of the cluster (model-run).

**Cause:** `attach` copied the hosts' figure into `progress.jsonl` before it had gathered that much. Later commands take that line for what the folder has shown.

**Fix:** its lines have the folder's own figure.

**Test:** `Waiting.LeavesAFolderThatCallsNoMoreSavedThanItHas`.

**Failed tries and cost:** none failed. The figure in `attach`'s progress lags by one gathering.
