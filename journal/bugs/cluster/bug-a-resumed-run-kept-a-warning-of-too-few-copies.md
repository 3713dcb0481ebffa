# A resumed run kept a warning of too few copies

**Found by:** a tester of the fixes to saved data, before the release.

**Showed as:** a stopped run was collected while one host was away. It was then resumed and completed with two copies, but its summary still said that only one host had a copy of a log.

**Cause:** `collect` had just begun to count copies beside a silent host, and only another `collect` took its findings back.

**Fix:** any count that finds all the copies takes back such a warning.

**Test:** `test_a_resumed_run_takes_back_what_collect_said_while_a_host_was_away`.

**Cost:** none.
