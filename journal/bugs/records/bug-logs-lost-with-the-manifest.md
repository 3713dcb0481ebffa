# A lost manifest hid all saved logs, and `resume` then deleted them

**How it showed.** With `checkpoints/` removed on every host, `collect` said that nothing was saved. `resume` in a new folder
began at time 0 with no word, and dropped the old logs as abandoned.

**Cause.** A vote without its manifest was dropped with its ledger, so the hosts looked as before a first commit.

**Fix.** The vote still does not count, but is kept, and its ledger is told to `collect`, which needs no manifest. `resume`
founds no run while a host that has records has lost a vote. A live agent writes a manifest again if it has gone or changed.

**Tests.** `test_logs_outlive_the_manifests_and_the_votes`, and `StoreErrors`.

**Not taken.** Letting such a vote count, with another host's manifest. If its ledger were the newest and uncommitted, no
other host need have that manifest, and one host's damage would stop the run.

**Cost.** If a majority lose their manifests, going on takes `resume --as-new-run`. If every vote is gone, the logs are
kept but nothing says how much of them was saved, so `collect` fails.

**Tries at breaking it.** Votes were removed or damaged on every host, and on all but a stale one. Both [broke
`collect`](../cluster/bug-logs-useless-without-a-vote.md), and are mended.
