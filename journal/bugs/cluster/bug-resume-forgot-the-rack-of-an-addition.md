# `resume` forgot the rack that `hosts add` had named

**Showed as:** a host was drained, and added again with `--rack`. After a plain `resume` it was in its old rack, with no warning. With one rack off, `collect` gave 1.7 s of the 54.8 s that were saved.

**Found by:** the storm (seeds 26230 and 67478 of 0.11.0), and a tester of the cluster.

**Cause:** `resume` took the rack from the cluster file's line for that address, however old.

**Fix:** the charter notes which rack an addition has overruled. A line that still names that one does not count.

**Test:** `Racks.ThatOfAnAdditionOutlastsResumeUntilTheClusterFileChanges`.

**Failed tries and cost:** if the ledger always won, no cluster file could correct a rack. To go back to the overruled rack, add the host again, or first `resume` with the file corrected.
