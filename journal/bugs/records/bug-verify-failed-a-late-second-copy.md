# `verify` failed a run whose second copy was made after its end

**Showed as:** three seeded storms ended with "saved_until_ns is 2000000000, but the records were on two hosts up to 1100000000". No release had this.

**Found by:** the seeded schedules, soon after `verify` had begun to compare those two.

**Cause:** a complete manifest is not written again when a lost copy is made again, in any release. Only the summary tells of that copy.

**Fix:** the comparison is made only for a summary of one host, where no second copy can have come.

**Test:** `Storms.AnyThatLosesNoDiskCanBeResumed`. `results/test_changed_folders.py` still has one host that is called saved on two.

**Failed tries and cost:** writing the manifest again would not have served earlier releases' folders. A summary of several hosts that is edited to claim a second copy passes, as it did in 0.9.0.
