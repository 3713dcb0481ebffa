# Hosts on one node of a Shadow graph got another edge's latency and loss

**Showed as:** two hosts on a node with a lossless self-loop of 10 ms lost 120 of 1,000 datagrams, when the node also had a lossy edge of
10 ms. With `use_shortest_path: false` and an edge of 4 ms, they were 4 ms apart. There was no warning.

**Found by:** a tester of guests and their clients.

**Cause:** each host of a shared node has a router, joined to the middle of the loop and of each edge. Out to an edge's middle and back is
therefore a route, and it won or tied whenever it was no longer than the loop. A warning covered only part of that.

**Fix:** the loop costs routes nothing, so it always wins. No route between two nodes can gain from it, since all of a node's routers have
the same edges. The warning is gone, with the case that it excused.

**Test:** `test_shadow_graphs.py` holds drawn graphs against Shadow's definition. Six of its eight fail without the fix.
`test_hosts_use_the_shortest_path_or_their_own_edge` expected the wrong 20 ms and the warning, and now expects the loop's 30 ms.

**Failed tries and cost:** the reader of `network.json` refused the negative `route_penalty_ns` that this needs, and now takes it.
Digests of such graphs change. There is no other cost.

**Tries at breaking:** 90 drawn graphs, sparse or complete, directed or not, with empty nodes and latencies from 1 ns to 400 ms, on one to
three hosts. Every delay was Shadow's, and `verify`, `hops` and `report` worked. The changed test is right and as strict: Shadow's
`compute_shortest_paths` gives a node its self-loop whatever its edges. Reading that code showed
[another bug](bug-shadow-ties-ignored-loss.md), in ties between nodes.
