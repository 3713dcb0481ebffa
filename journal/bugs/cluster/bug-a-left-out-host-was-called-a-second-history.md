# `collect` took a host that had been left out for a second history

**Showed as.** A run with `cpu: measured` had completed without one of its three hosts. With only that host up, `collect` in the run's folder said `the run has two histories`. The summary kept that warning for good.

**Found by:** [the storm](../../decisions/cluster/the-storm.md).

**Cause.** Any ledger that was behind a measured run's folder counted as another history, even from a host that could not have gone on by itself.

**Fix.** If the hosts that answer are no majority, and the folder has every epoch that they show, `collect` says that the hosts were left out. It still fails, and the next one that succeeds takes the warning back.

**Test.** `Collect.AHostThatWasLeftOutIsNoSecondHistory`.

**Failed tries and cost.** We first compared the hosts with the voters of the folder's last ledger, but a folder keeps no ledgers once its run has ended.
