# A drain of a drained host's old address drained nothing

**Showed as:** a member had moved to a drained host's address. `hosts drain` of that address succeeded at once, and the member later voted again.

**Found by:** the storm (seeds 25842, 34600 and 60805 of 0.11.0).

**Cause:** the coordinator looked the address up in the charter, and found a host that was drained already. In these seeds [an empty disk had the member's seat](bug-a-rack-went-with-the-address.md) as well.

**Fix:** while any host is lost, it first calls that address, and drains the host whose disk answers.

**Test:** `Racks.ADrainIsOfTheMemberThatNowHasADrainedHostsAddress`.

**Failed tries and cost:** beside a lost host, a drain of a silent one takes a host timeout longer.
