# Of two equally short paths in a Shadow graph, half of the flows took the lossy one

**Showed as:** with a lossless path and a lossy one of the same latency between two nodes, datagrams were lost. Shadow loses none. Five of
about a dozen drawn graphs with round latencies showed it, with no warning.

**Found by:** a review of [the fix for self-loops](bug-shadow-hosts-left-their-self-loop.md), against Shadow's source (model-run).

**Cause:** Shadow ranks paths by latency, and then by loss. Our routes went by latency alone, and spread flows over the ties.

**Fix:** if any edge is lossy, route costs are scaled up as far as they can be, and each edge's loss is added in the room below the least
difference that two paths' latencies can have.

**Test:** `test_of_equally_short_paths_the_one_that_loses_least_is_taken`. Four of its six cases fail without the fix. 46 more drawn graphs
agreed with Shadow's definition.

**Failed tries and cost:** none tried. Digests of graphs with such ties change. A complete graph of 500 nodes takes as long as before. Losses
are rounded, so in a graph of thousands of nodes with latencies to the nanosecond, two that are nearly equal may be ranked wrongly.

**Tries at breaking:** by a review of the fix, model-run. In 12 drawn graphs full of ties, with latencies from 1 ns to 90 ms, shared nodes and
edges that lose 60% or all, nothing was lost where a shortest path loses nothing, and every delay was the least. The older test that moved into
a helper has the same graphs and checks.
