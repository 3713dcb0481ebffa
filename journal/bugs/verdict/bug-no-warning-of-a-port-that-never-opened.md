# No warning told of a port that never opened

**Showed as:** a server with `ready: {listens: N}` never listened, and a run with no check and no `after` said nothing. A `ready` with a `command` had a warning.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** the warning went by the last status of the command.

**Fix:** a guest that still waits for its port at the end has one too.

**Test:** `test_a_server_that_never_listens_is_warned_of`.

**Cost:** none.
