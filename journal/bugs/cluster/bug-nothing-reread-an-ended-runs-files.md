# Nothing reread an ended run's files

**Found by:** a tester of saved data. It was a known issue of 0.16.0.

**Showed as:** a damaged copy of the guests' files stayed so until a user's `resume`. Once the agents had been upgraded, nothing could replace a damaged or lost copy.

**Cause:** every repair needed a coordinator of the run's own build, and agents called one only for a lost host.

**Fix:** each agent has a `Mender`. See [the decision](../../decisions/cluster/ended-runs-need-no-coordinator.md).

**Test:** `Mending.ADamagedFinalFileIsFetchedAgain` and `Mending.ALostCopyOfAFinalFileIsMadeAgainOnJustOneHost`.

**Cost:** each agent reads its final files once a day, with a rest of 2 ms after each chunk.
