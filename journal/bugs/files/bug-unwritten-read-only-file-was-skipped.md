# A read-only file that the disk lacked was skipped

**Showed as:** after a failed sync of the results, a user other than root got no second write of a guest's file of mode 0444 or 0, and no word of that.

**Found by:** a tester of the cluster, by reading (model-run).

**Cause:** a failure to open counted as nothing to do.

**Fix:** the owner's bits are lent for the `open`, and any other failure ends the command.

**Test:** `Unwritten.AFileIsWrittenAgainWhateverItsMode`.

**Failed tries and cost:** none.
