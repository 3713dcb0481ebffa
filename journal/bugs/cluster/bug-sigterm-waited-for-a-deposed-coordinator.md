# SIGTERM waited for a deposed coordinator

**Showed as:** an agent that the run had drained did not exit while a former coordinator was paused.

**Found by:** a tester of hosts (model-run).

**Cause:** the agent waited for every connection to close, also one that could commit nothing.

**Fix:** it goes by the release that it has on its disk.

**Test:** `Departures.NeedNoLeaveFromACoordinatorThatHangsEvenInTheTakeover`.

**Failed tries and cost:** none.
