# A `crash` with a `for` never brought back a daemon

**Showed as:** a server that had detached itself, as after `pg_ctl start`, stayed down in silence. Also, `ready.command` used up its `retries` while a crash held its guest.

**Found by:** a tester of verdicts (model-run).

**Cause:** only processes that still ran were marked as crashed, and the command's timer knew nothing of crashes.

**Fix:** a crash that hits only what processes have left behind starts the guest's process again, if it has just one. The command waits for the crash to end.

**Test:** tests/e2e/events/test_crashes_of_daemons.py.

**Failed tries and cost:** a daemon of a guest with several processes stays down, and has an expected failure. We first started every ended one again. A tester showed that a repeated set-up then put back what the crash had lost. A VM's init does not say whose descendants remain.
