# A later pick seemed to change a state's past

**Showed as:** `--from` refused a scenario that only added a later `last_printed` kill, if two kills or pauses of that guest had overlapped before the state.

**Found by:** a tester of a lab's experiments (model-run).

**Cause:** overlapping holds are merged only if the run decides none of that guest's, so the two scenarios listed other steps.

**Fix:** pasts are compared without the steps that change nothing. The run then begins at time 0, as the manual says.

**Test:** `test_a_later_pick_does_not_change_the_past_of_a_state`.

**Failed tries and cost:** none.
