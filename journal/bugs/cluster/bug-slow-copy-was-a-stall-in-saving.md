# A slow copy was taken for a stall in saving

**Found by:** a tester of limits.

**Showed as:** below 1 MiB/s, an epoch ended with "saving has stalled, though every host answers", and its transfers were thrown away.

**Cause:** the coordinator heard nothing of a copy until it was over, and allowed a second for each MiB.

**Fix:** a host sends `Copying` while a long job finishes steps, and the backlog does not age meanwhile.

**Test:** `Slowness.OfCopyingACheckpointIsNoStallInSaving`.

**Cost:** a new notice on the wire.
