# `collect` preferred a broken history to a whole one

**Showed as:** after two of three disks were rolled back, it gave 7 s, though one history had saved 101 s and the other 57 s.

**Found by:** a tester of the cluster (model-run).

**Cause:** it chose by how far each was saved, and the longer had lost a log with those disks.

**Fix:** into a new folder it takes the other, and fails with the name of that log. If the run repeats, `resume` goes on from the other too, and records the rest again.

**Test:** `OldDisks.CollectTakesAWholeHistoryRatherThanLittleOfALongerOne`, and `ResumeGoesOnFromAWholeHistoryIfTheLongerHasLostALog`.

**Failed tries and cost:** at first every coordinator stopped for the longer history, since that log may be on a backup. But its hosts set it aside, so going on loses nothing.
A deputy still stops, and names the log. Caretakers and `stop` see only ledgers, and would follow another history than the deputy.
Since 0.14.0, `resume --detach` avoids that: it stays until its own history has been saved further, so that ledgers alone choose it. Hosts that are left to themselves between the two still stop, and that `resume` then goes on.
