# A server that hung in its shutdown passed

**Showed as:** a process with `expect: running` never left after its `stop`, and the run completed with no warning.

**Found by:** a tester of verdicts (model-run).

**Cause:** only awaited processes were judged for still running.

**Fix:** it fails the run if it still runs at the end. If that comes within 10 s of the `stop`, the run warns.

**Test:** `test_a_server_must_obey_its_stop`.

**Failed tries and cost:** failing at once was dropped: servers and clients often have one `stop`, and the run ends 100 ms after the clients. A tester then showed that 1 s was too little for a server that drains.
