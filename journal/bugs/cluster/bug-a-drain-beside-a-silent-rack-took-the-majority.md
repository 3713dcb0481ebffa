# A drain that overlapped the loss of a rack took the majority

**Showed as:** two of five hosts fell silent, a third left by SIGTERM with status 0, and nobody could take over.

**Found by:** a tester of the cluster (model-run).

**Cause:** the majority was counted only as the drain began, when the two still counted as present.

**Fix:** it is counted until the host is released, and the host is otherwise kept back.

**Test:** `Departures.NorOneThatBeganJustBeforeOthersFellSilent`.

**Failed tries and cost:** none.
