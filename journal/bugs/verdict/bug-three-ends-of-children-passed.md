# Three ends of a reporter's child passed

**Found by** a tester of verdicts.

**How it showed.** A check passed although a reporter's child had aborted by `kill(0, SIGABRT)`, had aborted after it caught a `SIGABRT` from
its script, or had left with 0 at an `exec`'s `SIGTERM` before the script printed its `done` line.

**Cause.** Any signal that the family had ever sent to a child, or that went to its group, excused a death by that signal. And only a death by
a signal was held against a `done` line.

**Fix.** A child that raises the signal of a crash has crashed, whoever else sent it. A child that has felt a request to leave from another
family is lost when it exits, however it does so.

**Not taken.** Counting every signal that a child raises would doubt each child that cleans up after `timeout` and raises `SIGTERM` again.

**Test.** `verdict/test_hearing.py`: `CHILDREN`, and `test_a_done_line_does_not_vouch_for_a_child_that_was_lost_before_it`.

**Cost.** The VM kernel's recipe changed. A child whose handler raises `timeout -s ABRT`'s signal again now leaves its check inconclusive.

## A server's child

A server counted as up while its wrapper outlived its crashed child. Three rules were weighed then, and none was built. It was [mended later](bug-a-wrapper-outlived-its-server.md).

| Rule | Why not |
| --- | --- |
| Any crashed child leaves a server unheard | A master that replaces a worker, as PostgreSQL's does, could never pass a test that kills one. |
| Unless the family forks afterwards | A wrapper that goes on to `sleep` forks too. |
| Unless the family still listens | It would mend wrappers of TCP servers, but the records have no note of a listener's end. It says nothing of a server that never listened. |
