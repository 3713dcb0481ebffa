# `collect` preferred a broken history to a whole one

**Showed as:** after two of three disks were rolled back, it gave 7 s, though one history had saved 101 s and the other 57 s.

**Found by:** a tester of the cluster (model-run).

**Cause:** it chose by how far each was saved, and the longer had lost a log with those disks.

**Fix:** into a new folder it takes the other, and fails with the name of that log.

**Test:** `OldDisks.CollectTakesAWholeHistoryRatherThanLittleOfALongerOne`.

**Failed tries and cost:** a coordinator still stops for the longer history, since that log may be on a backup. A cluster file without its hosts lets `resume` go on.
