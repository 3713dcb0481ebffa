# Attach hung after the hosts got new addresses

**Showed as:** all hosts of a detached run restarted at new addresses. None took over, and `attach` waited without end.

**Found by:** a tester of the operator's tools (model-run).

**Cause:** the agents called each other at the old addresses, and `attach` had no deadline while it reached a majority.

**Fix:** `attach` tells the hosts where it has found them. It gives up, with the cause, after 12 timeouts without a coordinator that can go on.

**Test:** `ChangedHosts.AttachTellsThemEachOthersNewAddresses`.

**Failed tries and cost:** none.
