# A study's run was called completed before it was synced

**Showed as:** a run from a saved state or a warm-up had the status `completed`, although the sync of its tapes then failed. After a power loss, such a summary could stand beside empty records until `resume`.

**Found by:** a judge of the promises and of loosened tests, a model.

**Cause:** [to save time](../../decisions/study/cheap-branches.md), such a run synced nothing for 30 s, and the study synced its folder later.

**Fix:** each run syncs for itself, and the study's rounds of syncs are gone. Only the trials of `shrink`, which are thrown away, sync nothing. `resume` still takes up the runs that an earlier release left listed.

**Test:** `test_a_run_whose_sync_failed_has_not_completed_until_it_is_mended`.

**Failed tries and cost:** at first, a failing disk left a set-aside folder for each run from a state, which held only the state's records. A run with one host that has shown nothing now just begins again.
The cost is about 230 syncs for each run. Sixteen tiny runs on four cores took 2.3 and 3.5 s, against 2.7 and 1.7 s before, at a load of 150. That cannot show the cost; a slow disk will.
