# `attach` forgot the added hosts during a takeover

**Showed as:** all the first hosts of a run had been replaced. Its desk lost power just after a takeover, and `collect` there found no host of the run.

**Found by:** the storm (seed 71777 of 0.11.0).

**Cause:** `attach` copies the deputy's list of hosts to `hosts.json`. Until its first plan, a deputy reported an empty list, or the one from its host's last turn.

**Fix:** a deputy removes the old list as it begins, and reports none until it has its own.

**Test:** `Hints.OfAddedHostsOutlastATakeoverThatAttachWatches`.

**Failed tries and cost:** none.
