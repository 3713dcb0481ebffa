# `verify` passed a folder whose saved records had been written off

**Found by:** a tester of archives.

**Showed as:** with a tape and both copies of its log destroyed, `collect` failed and cut the folder back. `verify` then exited with 0.

**Cause:** the lowered `saved_until_ns` was the only figure that `verify` held the records to. The loss was only in `reason`, which the next command overwrites.

**Fix:** the summary keeps how far the records once reached, in `lost_until_ns`, until they do again. Leaving `saved_until_ns` high would also fail `verify`, but would call lost records saved.

**Test:** `test_verify_fails_for_saved_records_that_collect_has_written_off_until_they_are_back`. Three older tests required status 0. They now require that the loss fails the audit, and that all the rest passes it.

**Cost:** one more key in `summary.json`.
