# `collect` of a live run reported a lost ledger

**Showed as.** On nine hosts, one answer that came 2 s late gave status 1.

**Found by:** a tester of hosts.

**Cause.** The late host had confirmed a commit that the others had not had when they answered.

**Fix.** All are then asked again. The ledger is lost only if none has the commit that the first answers named.

**Test.** `Collect.ALateAnswerInARunThatGoesOnIsNoLoss`.
