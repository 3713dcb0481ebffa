# Guests stayed on the spares

**Showed as:** a run's only host crashed and came back, but its guests stayed on the two spares.

**Found by:** a tester of the promises (model-run).

**Cause:** guests were moved for a returning host only if a plan would use more hosts than before.

**Fix:** they are also moved if a spare has guests and no other host is missing.

**Test:** `ChangedHosts.GuestsLeaveTheSparesOnceTheirHostIsBack`.

**Failed tries and cost:** one move.
