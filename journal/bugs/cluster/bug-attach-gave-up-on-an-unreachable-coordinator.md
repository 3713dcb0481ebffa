# `attach` gave up on a run whose coordinator it could not reach

**Found by:** a tester of histories.

**Showed as:** `attach` gathered nothing and exited with 1, while the run went on.

**Cause:** only the coordinator's own answer counted as progress.

**Fix:** `attach` goes on, and gathers, while a majority answers, one of them hears the coordinator, and their ledger advances. `stop` keeps its old patience, so that it cannot wait for ever.

**Test:** `Detached.AttachFollowsARunWhoseCoordinatorItCannotReach`.

**Cost:** none.
