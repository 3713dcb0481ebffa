# A host could not be added again at a new address

**Showed as:** `hosts add` of a drained host at its new address was refused with "its agent is host1 of this run".

**Found by:** a tester of the cluster's fixes (model-run).

**Cause:** `add` looked the host up by its address alone.

**Fix:** it also looks for its disk, and corrects the address.

**Test:** `ChangedHosts.OneThatHasLeftMayBeAddedAtANewAddress`.

**Failed tries and cost:** none.
