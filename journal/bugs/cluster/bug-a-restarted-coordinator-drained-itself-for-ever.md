# A restarted coordinator drained itself for ever

**Showed as:** in a rolling restart, a former coordinator took over again, and handed over to itself without end.

**Found by:** a tester of hosts (model-run).

**Cause:** it read "drained" beside its own name in the `hosts.json` that it had written before its restart.

**Fix:** a host hands over only if a ledger has released it, and forgets a release at its next promise.

**Test:** `Departures.EveryAgentMayBeRestartedInTurnAgainAndAgain`.

**Failed tries and cost:** none.
