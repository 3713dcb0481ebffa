# `stop` chose between two histories

**Found by** a tester of histories, from a lead of the developer who taught coordinators to pass over a broken history.

**How it showed.** Hosts with two histories restarted, and `stop` came before their takeover. If both histories had saved records, `stop` failed, and the run stood still until `resume`. If only the unsaved end of the prevailing ledger was lost, `stop` succeeded, and `collect` and `resume` then called saved records lost. The first was seen on real agents, and the second in a seeded schedule.

**Cause.** `stop` commits the prevailing ledger with a new custody, and knows nothing of files. In the first case one host accepted that, which ended the takeovers. In the second all did, and the whole ledger was gone.

**Fix.** While the voters have two histories and nothing is known to hinder a takeover, `stop` waits for one. See [the decision](../../decisions/cluster/choosing-a-whole-history.md).

**Test.** `OldDisks.StopDoesNotPassOnALedgerThatHasLostALog`.

**Cost.** Such a `stop` takes up to six host timeouts longer, or 7.5 s if that is more.
