# A detached run failed of a broken history

**Found by** a tester of histories, who gave this known issue its case.

**How it showed.** Two of three disks were restored and went on. The third host then returned with a longer history, which lacked a log. The run failed, although `resume` could go on from the shorter history.

**Cause.** Only a user's command passed over a broken history. A deputy gave way to any host that had saved more.

**Fix.** A deputy of a run that repeats passes it over too, once all its hosts answer. It then takes those hosts in at once, and they set their history aside. See [the decision](../../decisions/cluster/choosing-a-whole-history.md).

**Test.** `OldDisks.ADetachedRunGoesOnFromAWholeHistoryIfTheLongerHasLostALog`.

**Cost.** The longer history's records are recorded again. Until then they are only in `set-aside/`.
