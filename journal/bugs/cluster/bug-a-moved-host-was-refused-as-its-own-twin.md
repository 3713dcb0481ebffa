# A host that had just moved was refused as its own twin

**Showed as:** `hosts add` of a new address said "its agent is host1 of this run". The run needed that host, never learnt its address, and stood still.

**Found by:** The storm, at seed 165888 of 0.12.0.

**Cause:** The connection to the old address had not timed out yet, so the coordinator took the host for a second agent with the same disk.

**Fix:** None yet.

**Failed tries and cost:** We had the coordinator refuse only once it had heard from the old address again. Our test, which moved a host and added it at once, passed without that change too, so we took both back.
