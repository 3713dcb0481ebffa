# A child's own signal was taken for its script's

**Showed as:** `./client | tee log` passed although the client had died of `SIGPIPE` when its server dropped the connection, or had given up with `SIGTERM` or `SIGINT`.

**Found by:** a tester of verdicts (model-run).

**Cause:** those signals were excused by their numbers, since pipelines and terminals send them.

**Fix:** both kernels mark a signal that a process sends to itself alone, and a `SIGPIPE` from TCP. A `SIGPIPE` from a pipe or a Unix socket is still excused, and so is one that a program raises, as Go does when its output is closed.

**Test:** `test_a_childs_crash_counts_and_its_other_endings_do_not`.

**Cost:** a wrapper that raises its child's `SIGTERM` again counts as a crash, even if the script had sent that to the child.
