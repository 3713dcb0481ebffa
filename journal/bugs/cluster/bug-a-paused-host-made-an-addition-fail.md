# `hosts add` was refused because another host was paused

**Showed as:** status 2, "it does not reach the other hosts", for a sound host.

**Found by:** a tester of the cluster (model-run).

**Cause:** one failed probe was blamed on the new host, though its target did not answer anybody.

**Fix:** it takes two in a row, while the coordinator hears the target.

**Test:** `Additions.AreNotRefusedBecauseAnotherHostIsSilent`.

**Failed tries and cost:** a true refusal takes one host timeout and a second, where it took half a timeout.
