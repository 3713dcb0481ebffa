# A quiet stand-in did not leave its checkpoint

**Showed as:** a replay of several hosts stood still until a timeout.

**Found by:** the schedules of horizons, in two of 6,000 seeds.

**Cause:** fellows trust a worker's promise only once its clock has left the checkpoint. A worker that fell asleep on its promise before the feed had come had no reason to move it.

**Fix:** the relay calls such a worker until its clock has moved.

**Test:** `Horizons.HoldInAnyOrder`.
