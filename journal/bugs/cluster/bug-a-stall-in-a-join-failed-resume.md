# A disk that stalled in a join failed a `resume`

**Showed as:** `resume` said "no majority" and "no answer in 1 s" of a host whose one sync took two seconds.

**Found by:** the storm, in 1 of 12,000 seeds.

**Cause:** an agent told of a stalled disk only while it took in large files. Earlier in the join it fell silent, so the coordinator could not choose to wait.

**Fix:** it tells of a stall throughout the join.

**Test:** `Coordinators.AResumeWaitsForADiskThatItNeedsAndThatStallsAsItJoins`.

**Failed tries and cost:** a `resume` that cannot do without such a host waits up to 60 s for it.
