# A checker inherited an ignored SIGPIPE

**Showed as:** a loop that wrote into `head` never ended, and the check timed out.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** simclock ignores the signal for its sockets, and `exec` keeps that.

**Fix:** the command gets the default.

**Tests:** `test_a_commands_pipeline_ends_with_its_reader`.

**Cost:** none.
