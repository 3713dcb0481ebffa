# A power cut forgot a drain

**Showed as:** `hosts drain` returned, all hosts lost power, and `resume` made the host a member again.

**Found by:** a tester of the promises (model-run).

**Cause:** the command was answered as soon as the new list had been sent.

**Fix:** it is answered once a ledger with the change is committed.

**Test:** `ChangedHosts.ADrainOutlastsAPowerCutAsSoonAsItIsReported`.

**Failed tries and cost:** one more commit for each change.
