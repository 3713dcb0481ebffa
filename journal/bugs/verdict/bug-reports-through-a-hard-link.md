# Reports through a hard link were not heard

**Showed as:** a script gave `sdk.jsonl` a second name and appended a false `Always` there, and the check passed. In a process guest, a sound `mv` of reports from `/dev/shm` failed its check.

**Found by:** a tester of the fix for links to `sdk.jsonl`.

**Cause:** only a new name `sdk.jsonl` was noted, and a move was noted even if it failed and `mv` then copied.

**Fix:** a hard link in either direction is noted, and a process guest notes a move once it has happened.

**Tests:** `test_no_check_passes_once_sdk_jsonl_has_a_second_name` and `test_reports_are_heard_that_mv_copies_from_memory`.

**Cost:** the VM kernel must be built again.
