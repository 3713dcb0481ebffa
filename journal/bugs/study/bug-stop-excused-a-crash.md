# A `stop` excused any death of a server

**Showed as:** a server died of SIGSEGV while it shut down, and the run completed.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** `expect: running` accepted every status once the signal had been sent.

**Fix:** it accepts 0, and death by that signal, also as a shell reports it.

**Test:** `test_a_server_must_leave_in_good_order_at_its_stop`.

**Failed tries and cost:** none failed. A server that exits with 1 when it is asked to leave needs `expect: 1`.
