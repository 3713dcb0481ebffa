# Data called `id` renamed a GraphML node

**Showed as:** `isp.1` meant another node than the file's edges did, so a path of 30 ms took 10 ms.

**Found by:** a tester of the network and the importers (model-run).

**Cause:** after either format was read, an attribute `id` replaced each node's id.

**Fix:** that step is deleted. Both readers already had the ids.

**Test:** `test_a_graphml_nodes_data_does_not_replace_its_id`.

**Failed tries and cost:** none.
