# After a failed `resume`, a folder learnt of no new hosts

**Showed as:** `collect` in the first folder found no host of a run whose hosts had been replaced from that same folder.

**Found by:** The storm, at seed 150032 of 0.12.0.

**Cause:** `hosts` wrote `hosts.json` only if the summary said `detached`. A `resume` that found no majority had cleared that, while the run went on.

**Fix:** `hosts` writes the list in any folder of a cluster's run that no other command holds.

**Test:** `Hints.AreLeftInAFolderWhoseResumeFoundNoMajority`

**Failed tries and cost:** None.
