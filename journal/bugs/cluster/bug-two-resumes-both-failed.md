# Two `resume` commands both failed

**Found by:** a tester of histories.

**Showed as:** beside a silent host, `resume --detach` ended a second `resume`, and then gave up itself.

**Cause:** it bid for an epoch by a canvass that was 5 s old, and looked at the newest ledger only once it had the promises.

**Fix:** its ballot gives way to a command that a host is serving, as a caretaker's does. It then looks again, and declines without disturbing anything.

**Test:** `Detached.OfTwoResumesBesideASilentHostOneGoesOn`.

**Cost:** none.
