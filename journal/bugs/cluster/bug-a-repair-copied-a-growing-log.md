# A repair copied part of a growing log, and its keeper was left out

**How it showed.** On 40 real hosts with 60 GB of Ceph, a sound host was left out after a recovery, since its copy of a log of that epoch was "gone or damaged". No result was wrong.

**Cause.** An epoch's repair begins once its restore is checked, and took its files from the newest ledger. After a rehearsal the workers are already writing, so if the check was slow,
that ledger named their logs. A keeper got what there was so far, and found it too short at a later commit. A schedule showed this; the real run was not repeated.

**Fix.** Every repair leaves the growing logs to their partners.

**Test.** `Replays.PutNoGrowingLogIntoARepairThoughTheirRestoreIsSlow`.
