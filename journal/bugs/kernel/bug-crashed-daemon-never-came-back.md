# A `crash` with a `for` never brought back a daemon

**Showed as:** a server that had detached itself, as after `pg_ctl start`, stayed down in silence. Also, `ready.command` used up its `retries` while a crash held its guest.

**Found by:** a tester of verdicts (model-run).

**Cause:** only processes that still ran were marked as crashed, and the command's timer knew nothing of crashes.

**Fix:** the end of a crash starts each process again that had a living descendant. The command waits for the crash to end.

**Test:** tests/e2e/events/test_crashes_of_daemons.py.

**Failed tries and cost:** we first started every ended one again. A tester showed that a repeated set-up then put back what the crash had lost. 0.11.0 then started only a guest's sole process, even for the daemon of an `exec`.
A VM's init cannot tell whose an orphan is once that has called `setsid`, so the VM's kernel now keeps each task's family, in families.c. That also gives a daemon's output to the process that left it. Before, it spoke for all of a VM's processes.
