# A slow packet between workers stopped the skipping of time

**How it showed.** A run of 2 s with an uplink of 100 bit/s stood at its end for half an hour on two hosts. A backlog past
73 years left packets with no fate.

**Cause.** Time was skipped only once every clock had passed every packet that had been sent. And the clock counts to 73
years.

**Fix.** A packet that is due much later counts as an event of its sender's, one lookahead before it is due. Counting it at
the instant itself would be wrong, since horizons reach a lookahead past a skip. A checkpoint waits for every worker's
clock, as a skip no longer proves that all packets have arrived. A scenario whose full queues could hold a packet for 60
years is refused.

**Test.** `Backlogs.OfHoursAreSkippedAcrossHosts` and `Queues.ThatCouldOutlastTheClockAreRefused`.

**Cost.** A heap entry for each such packet. The refusal goes by the worst case, whether or not the queue ever fills.

**Tries at breaking it.** 10 bit/s on an uplink, between routers and on a downlink, and a latency of an hour, each ended
within two seconds on four hosts with frequent checkpoints, and had the digest of one core.
