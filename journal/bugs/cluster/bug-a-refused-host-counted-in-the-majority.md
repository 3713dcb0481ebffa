# A host that `hosts add` had refused counted in the majority

**Showed as:** after two refused additions, three hosts no longer outlasted one loss, and `stop` and `resume` found no majority. A refused host also joined by itself later.

**Found by:** a tester of the cluster (model-run).

**Cause:** the charter got a host's disk as soon as it was called, and a refusal took nothing back.

**Fix:** a disk counts from its first vote. A refusal restores the host's entry, and is told once that is committed.

**Test:** `Additions.ThatAreRefusedDoNotCountInTheMajority`, and the drill's `refused_add`.

**Failed tries and cost:** keeping the host out of the charter until it is a member was unsafe: an election may make it a voter first, and a successor could then not call it. A refused host's number stays as a gap, which the next addition fills.
