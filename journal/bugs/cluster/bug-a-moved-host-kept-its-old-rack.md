# A host that had moved kept its old rack, or could not come back

**Showed as:** `hosts add NEW --rack a` of a drained disk gave status 2, yet made it a member of its old rack, so both copies lay in one. At a drained host's address it was always refused. Afterwards, `resume` with the unchanged cluster file dropped every added host.

**Found by:** a tester of the cluster (model-run).

**Cause:** `add` took a rack only for a new number, and looked at the disk only if the address was unknown. `resume` took the moved host's old address for a change of the file.

**Fix:** the disk decides who a host is, and the request its address and rack. An address at which nobody answers is no change.

**Test:** `Additions.PutADrainedHostIntoTheRackThatTheyName` and `FindAHostThatHasMovedAndSoDoesResume`.

**Failed tries and cost:** none.
