# Background traffic gave wrong queues and losses

**How it showed.** A burst at 20 s emptied a full queue at 2 s. Five times overload lost 97% for 80%. Two entries of 1
Gbit/s both passed one link of 1 Gbit/s.

**Cause.** A port skips what its queue will have forgotten. That memory came from the whole run's peak rate, was capped too
short near full load, and began a fixed time before the guest's packet, which tied the beat of a full queue to it. Entries
were capped one by one, by the links' first bandwidth. The overload test had seen the beat, and was given jitter to hide it.

**Fix.** Each stretch of steady rate and link has its own memory, counted from when the earlier backlog has left, plus a
seeded part of a packet's time. What reaches each link is worked out for all entries together, again at each change, with
loss and links that are down. The jitter is gone from the test. Walking back over stretches and adding up their shares of a
memory was considered and dropped: a queue that fills and drains by turns never forgets.

**Test.** `tests/network/background_test.cpp` holds a port to Pollaczek and Khinchine, to 1 - 1/load, and to a fluid over
seeded stretches. `BackgroundTraffic.PassesALinkNoFasterThanItLetsAllOfItThrough`.

**Cost.** Digests of runs with background traffic change. More packets are drawn near full load and in heavy overload.

**Tries at breaking it.** 4,000 pings at each of five loads from 0.5 to 10 gave waits within 4% and losses within two points
of arithmetic. A queue of 20 MB at exactly 100 Gbit/s ran ten times slower than before. The fix had broken `hops` for older
runs: see bug-hops-of-earlier-releases.md.
