# A daemon gave up unseen

**Found by** a tester of the fixes to verdicts.

**How it showed.** A check passed although a server's script had started a daemon, and that had exited with 1 after its command had listened.

**Cause.** An exit status counted only for the process that had itself listened or run `exec`. A daemon is a bare fork.

**Fix.** An orphan stands for its command once a process of that command has exited with 0. To count every orphan would be wrong, since PostgreSQL's backends exit with a status when an event kills their master.

**Test.** `verdict/test_wrapped_servers.py`, the daemons that give up, and the worker that does.

**Cost.** None was measured.
