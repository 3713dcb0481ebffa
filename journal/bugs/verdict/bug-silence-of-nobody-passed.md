# A count of complaints passed although nobody had looked

**Showed as:** `at_most: 0` on a `count` passed if its audit was an `exec` past the end, behind an unmet `when`, or for a pick of nobody. So it did if every client had `expect: any` or `warn` and was killed,
if a client with `warn`, as in Compose, failed at once, or if a guest waited for its `after` until the end.

**Found by:** a tester of promises, and by reading the rules against each way in which a process can end (model-run).

**Cause:** the records said only how some processes had ended. One that never began, one that failed, and one that ran until the end all looked alike.

**Fix:** guests also note each beginning and each failure, and `Witnesses` goes by a process's last stage. Records without those notes are judged as before.

**Test:** tests/e2e/studies/test_silence_as_evidence.py.

**Failed tries and cost:** three stricter rules were weighed and dropped, since each fails an ordinary experiment. Any silent failure with `expect: any` would fail a `ping` that must get no reply.
Any group that events have ended would fail a Compose file whose `db1` of three is killed for good. Any failed `warn` would fail a check that has heard its client, for an application that lost its database.
A guest with `any` that the check does not name stays a helper beside a server, as the manual has always said. A check that names a silent server with only `warn` beside a client that finished still fails: it looks just like a client that hangs, and `expect: running` says which it is.
