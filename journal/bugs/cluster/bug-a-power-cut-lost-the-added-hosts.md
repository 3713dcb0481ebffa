# A power cut made a results folder forget the added hosts

**Showed as.** `hosts add` had succeeded, and the user's machine then lost power. With the first hosts gone or down, `collect` in that folder said that no host had the run's data.

**Found by:** [the storm](../../decisions/cluster/the-storm.md), in 1 of 3,000 seeds.

**Cause.** `hosts.json` was replaced without a sync, since it is only a hint. But it may be the only note of where the run now is.

**Fix.** It is synced whenever it names an added host.

**Test.** `Hints.OfAddedHostsOutlastAPowerCutOfTheDesk`.

**Failed tries and cost.** Such a run's coordinator makes two more syncs whenever a host comes or goes, or guests move.
