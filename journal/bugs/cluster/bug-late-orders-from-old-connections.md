# An order that arrived late on an old connection deafened hosts, or ended the next coordinator

**How it showed.** After a cut healed, TCP delivered a `Prepare` that had been sent into it. If its sender had called again
meanwhile, hosts gave the epoch to the dead connection and the run stood still for ever. If its sender had died, it could
outbid the successor, which failed as taken over.

**Cause.** Orders were ranked by epoch alone. And the coordinator timed out a missing vote only if exactly one was missing.

**Fix.** A host numbers its coordinators' connections (`Callers`). It begins no epoch for one while a later one is open, or
once a later one has begun an epoch. It hangs up instead, and a live coordinator calls again. Other orders count only on the
connection that has the epoch. Any voter that reports no stall and does not vote in 96 timeouts is left out.

**Tests.** The model delivers what was sent into a cut after its connection is given up: `Schedules.*LateOrders*`, and
`Schedules.HostsThatAnswerButNeverVoteAreNotAwaitedForEver`.

**Wrong try.** The new timeout also ran before the first election, from time zero, and lost every host of a `resume`.

**Cost.** A second coordinator that joins at the instant of the first one's election can cost that one a host until it calls again.

**Tries at breaking it.** Half of over 100,000 new schedules with rival coordinators delivered orders late, and each could be
resumed to its end. Live rivals on real agents, some cut off from a host, hung nothing.
