# An addition at a drained host's address forgot that host

**Showed as:** another machine was added at a drained host's address. A later `resume`, whose file listed the drained one elsewhere, took that back in.

**Found by:** the storm, in 2 of 4,000 seeds that dwell on addresses.

**Cause:** the newcomer got the drained host's entry, which was all that kept its disk out.

**Fix:** another machine gets an entry of its own.

**Test:** `Racks.ADrainedDiskIsRememberedThoughAnotherMachineIsAddedAtItsAddress`.

**Failed tries and cost:** such a host gets a new name, where it had the drained one's.
