# A failed `resume --as-new-run` released its hosts from the old run

**Showed as:** SIGTERM gave status 0 on the host with the only copy.

**Found by:** a tester of the cluster (model-run).

**Cause:** a host noted the release at the try's first prune, but the try takes the old run's place only once the results folder has its id.

**Fix:** the coordinator says when that is.

**Test:** `Departures.NeedAReleaseFromARunThatATryAtANewOneHasNotReplaced`.

**Failed tries and cost:** a host that misses that word goes on naming the old run at SIGTERM, which is the safe mistake.
