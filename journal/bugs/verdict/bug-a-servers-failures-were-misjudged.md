# A server's failures were misjudged

**Showed as:** a server that failed at every start passed if its starts took a long and a short time by turns, or if another process had sent it `SIGHUP` long before it failed. One that gave up waiting for another service, and then came up and listened, was inconclusive.

**Found by:** a tester of verdicts (model-run).

**Cause:** only the last failed life was measured, any signal from another process explained any death, and listening was not compared with how far the failed lives had come.

**Fix:** a life must outlast the longest failed start in the row, or listen where none of those lives did. A death is another's doing only if it is by that signal, or follows `SIGKILL` or a request to leave.

**Test:** four lives in `test_a_server_must_have_started_and_not_be_left_failed`.

**Cost:** none.
