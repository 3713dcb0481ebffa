# `collect` called records lost that had moved

**Showed as:** it said that both copies of a log were gone, in a sound run whose hosts were being replaced.

**Found by:** the storm, in 1 of 11,000 seeds.

**Cause:** it read from the hosts that its survey had found. While it waited for a silent one, the copies moved to hosts that had joined since.

**Fix:** before it reports a loss in a run that has not ended, it surveys again, and starts over if there are new members.

**Test:** `Hints.CollectFollowsCopiesToHostsThatWereAddedSinceItsSurvey`.

**Failed tries and cost:** beside a silent host, a true loss is reported 5 s later.
