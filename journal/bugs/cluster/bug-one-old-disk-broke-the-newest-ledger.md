# One old disk left the newest ledger without a log

**Found by** the storm, in seed 3305290, one of 20,000.

**How it showed.** A detached run with `cpu: measured` failed with "both copies of … are gone or damaged". `collect` called saved records lost, and `resume --as-new-run` failed too. Every saved record was on the hosts.

**Cause.** A ledger names more of a log than it has saved. `host1` passed such a ledger on to `host0`, without the log, and was then rolled back. It went on with `host2`, which had the other copy but not that ledger, and so cut the log from 1,642 bytes to 1,143. When `host0` returned, its ledger had the higher version and won. The two ledgers did not count as two histories, since neither proved a commit of its own epoch. The cut log also ended with a ledger, so its length hid the cut.

**Fix.** `find_broken_history` looks at every ledger whose epoch the prevailing one does not descend from. If the prevailing one has saved no more and lacks a log, a piece or a final file, a whole one is taken. Logs are judged by their checksums. `resume`, deputies, `--as-new-run` and `collect` all use it. See [the decision](../../decisions/cluster/choosing-a-whole-history.md).

**Test.** `OldDisks.ALedgerThatSavedNoMoreAndHasLostALogGivesWayToAWholeOne`.

**Cost.** Where two such ledgers meet, the hosts read the logs once more before the run goes on.
