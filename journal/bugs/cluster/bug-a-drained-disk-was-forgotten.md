# A drained disk was forgotten, and voted again

**Showed as:** after one `resume` without a drained host, and another that listed it while it was down, it became a member. Also, `hosts` waited 15 s for a run that had ended.

**Found by:** the storm.

**Cause:** the silent address got the drained host's number by its position, and so overwrote its entry.

**Fix:** such a number is never free, and a coordinator knows the drained disks from its start.

**Test:** `ChangedHosts.ADrainedOneStaysOutThoughItIsDownWhenAFileListsItAgain`.

**Failed tries and cost:** none.
