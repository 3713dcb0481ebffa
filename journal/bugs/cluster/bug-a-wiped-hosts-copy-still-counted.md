# A wiped host's copy still counted

**Showed as:** a host came back empty, and the command ended while its log was being copied again. It said "Saved on two hosts", and one disk had the log.

**Found by:** a tester of the cluster.

**Cause:** nothing is counted during a repair, since the lost host may still have its copy. That held even once it was back without it.

**Fix:** the coordinator keeps track of the lost hosts that may have a copy. If those and the copies at hand are too few, the summary has the latter at once.
A coordinator with a new folder also claimed a third copy as soon as one was asked for. It now waits for a count.

**Test:** `Saving.TheSummaryCountsNoCopyOnAHostThatIsBackWithAnEmptyDisk`, and `ANewFolderClaimsNoThirdCopyBeforeItIsMade`.

**Failed tries and cost:** a host that has lost only its vote counts as empty until the repair is done.
