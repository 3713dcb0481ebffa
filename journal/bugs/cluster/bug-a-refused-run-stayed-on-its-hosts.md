# A run that was refused stayed on its hosts

**Showed as:** status 1 at every later SIGTERM, for a run that had ended with status 2.

**Found by:** a tester of the cluster, by reading (model-run).

**Cause:** the first ledger may be accepted before a worker finds its host unfit.

**Fix:** the command removes such a run from its hosts.

**Test:** `Departures.NeedNoReleaseFromARunThatWasRefused`.

**Failed tries and cost:** none. Another of that tester's leads was mended from reading, with no test: `set-aside/` lacked the sent files.
