# Commands lost a run whose hosts had changed

**Showed as:** once a detached run's first hosts were drained and off, `stop`, `attach`, `resume` and `hosts` said that it had no majority or was not running. So did an `attach`
that was under way.

**Found by:** testers of hosts, of the operator's tools and of the promises (model-run).

**Cause:** there were three ways to find a run's hosts, and only one of them read `hosts.json` or followed the hosts' own lists.

**Fix:** `Site::search` finds the run for every command. `hosts` leaves its change in the folder's `hosts.json`, and `attach` looks again whenever the coordinator's ledger names
other hosts.

**Test:** `ChangedHosts.EveryCommandFindsARunWhoseFirstHostsAreAllGone` and `test_attach_follows_a_run_to_new_hosts_and_never_calls_it_interrupted`.

**Failed tries and cost:** none.
