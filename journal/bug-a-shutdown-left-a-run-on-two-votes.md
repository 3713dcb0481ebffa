# Shutting a whole cluster down left its run on two votes

**Showed as:** all seven agents had SIGTERM, five were released, and the run had no majority when six came back.

**Found by:** a tester of the cluster (model-run).

**Cause:** hosts were drained onto others that were leaving too.

**Fix:** no host leaves while all of a run's hosts have asked to. A host that had left also counts again only from its next vote.

**Test:** `Departures.OfAllAtOnceLeaveTheRunItsVoters`.

**Failed tries and cost:** every agent then stays until it is killed, where two did. Hosts that are shut down one after another still leave down to two, since that is also how hosts are retired.
