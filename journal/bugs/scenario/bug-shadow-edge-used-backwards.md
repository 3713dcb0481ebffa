# A one-way edge of a Shadow graph was used backwards

**Showed as:** a path of 100 ms took 1 ms, with no warning. Where an edge and its reverse differed, both ways got the first.

**Found by:** a tester of the network and the importers (model-run).

**Cause:** each edge became a link, and links work both ways.

**Fix:** if a directed graph is not symmetric, the importer finds the best path each way between nodes with hosts, by latency and then loss. Each pair
gets one link with those two directions. A missing path is refused, as by Shadow.

**Test:** `test_an_edge_of_a_directed_graph_leads_one_way`, against Floyd and Warshall's algorithm, `test_loss_holds_one_way_too` and
`test_hosts_with_no_way_back_are_refused`.

**Failed tries and cost:** routes with a cost for each direction were not built: Shadow's edges have no queues, so nothing is lost by merging them.
Such a graph takes a link for each pair of nodes with hosts. A scenario's own fabric has real links, which stay two-way, and now gets a warning for an
edge with no reverse.
