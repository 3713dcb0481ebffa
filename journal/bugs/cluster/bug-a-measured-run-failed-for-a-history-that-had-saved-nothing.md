# A measured run failed for two histories, though only one had saved

**Showed as:** "the run has two histories", when a host with saved records returned to a coordinator that had saved nothing of its own.

**Found by:** the seeded schedules.

**Cause:** the coordinator asked only whether the other history had saved.

**Fix:** it asks that of both. A deputy then gives way, and `resume` looks for the run again. A folder that has shown unsaved results of the losing history is still refused.

**Test:** `OldDisks.AMeasuredHistoryThatHasSavedNothingGivesWayToOneThatHas`.

**Failed tries and cost:** none.
