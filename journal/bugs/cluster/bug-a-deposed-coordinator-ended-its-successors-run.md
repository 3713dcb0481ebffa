# A deposed coordinator ended its successor's run

**Showed as:** a coordinating host was cut off, and alone called its guest stuck. When the cut was mended, the healthy run ended.

**Found by:** a tester of recovery (model-run).

**Cause:** the word that a run was over had no epoch, and spread from host to host.

**Fix:** that word is a ledger, which a coordinator may propose only while the newest ledger is its own.

**Test:** `Takeovers.AreNotUndoneByTheVerdictOfTheCoordinatorThatWasDeposed`.

**Failed tries and cost:** none.
