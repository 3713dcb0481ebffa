# A repair that had no room to mend a log hung the run

**How it showed.** The last copy of a log was damaged, and its host had no room for a mended one. `resume` still said `recovering` after a minute, in one epoch.

**Found by:** a tester's reading of the cluster's code, confirmed by a tester of the fixes (model-run).

**Cause.** The host reported a lack of room for records in place of its answer to the repair. The coordinator makes room only once every host has answered that.

**Fix.** It answers that the files do not fit, as for any other copy that a recovery needs.

**Test.** `test_a_repair_that_has_no_room_to_mend_a_log_hangs_nothing`.

**Cost.** None.
