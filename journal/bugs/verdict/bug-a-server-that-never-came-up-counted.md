# A server that never came up counted as heard

**Showed as:** a check passed beside a server that failed after 3 s at every start, and beside one whose `exec` found its guest off.

**Found by:** a tester of clients and connectors (model-run).

**Cause:** only a server's last life was looked at, and only `run` processes were servers.

**Fix:** `verdict/career` follows all its lives, and an `exec` can be a server. A guest that never meets its `ready` counts too. See [the decision](../../decisions/verdict/changes-deaths-and-children.md).

**Test:** the table `SERVERS` and `test_a_server_that_an_exec_starts_must_have_started`.

**Cost:** a server that fails twice in a row, and is back only shortly before the end, leaves a check inconclusive.
