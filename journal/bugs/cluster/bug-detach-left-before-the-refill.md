# `resume --detach` left before the hosts had their logs back

**Showed as:** both hosts with a log were gone, so only the results folder had it. The command exited with 0 after 2 s, every deputy failed, and the hosts had at most 12.6 s of the 104 s saved.

**Found by:** a tester of the cluster (model-run).

**Cause:** it left the run to its hosts at its first commit. That comes before the repair, in which the hosts are refilled from the folder.

**Fix:** it also waits for the repair.

**Test:** `Waiting.ForTheRefillFromTheFolderIsPartOfDetaching`.

**Failed tries and cost:** none failed. `resume --detach` takes as long as the hosts need to check their files.
