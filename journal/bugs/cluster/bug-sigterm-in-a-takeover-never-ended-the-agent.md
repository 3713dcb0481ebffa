# SIGTERM in a takeover never ended the agent

**Showed as:** a host that got SIGTERM as it began to coordinate went on coordinating until the run's end.

**Found by:** a tester of hosts (model-run).

**Cause:** it refused to join its own run, as it was being drained. So the run never drained it, and it never handed over.

**Fix:** a draining agent joins the runs that have not released it.

**Test:** `Departures.NeedNoLeaveFromACoordinatorThatHangsEvenInTheTakeover`.

**Failed tries and cost:** such a host may get guests for one checkpoint.
