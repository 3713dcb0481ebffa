# A state that took over a minute to fetch was refused

**Found by:** a tester of limits.

**Showed as:** `run --from` failed after 65 s, naming every host that was fetching the state. Syncing many sent files failed in the same way.

**Cause:** a `Reassurer` fell silent after 60 s unless its work called `note_progress`, and most work did not.

**Fix:** each finished `DiskWait` and each arrival of awaited bytes is a step of the thread's `ProgressWatch`, so no work can forget.

**Test:** `Slowness.OfFetchingASavedStateMakesNoHostUnfit`, and `InParallel.CountsTheStepsOfItsHelpersAndOfNoOtherThread`.

**Cost:** none.
