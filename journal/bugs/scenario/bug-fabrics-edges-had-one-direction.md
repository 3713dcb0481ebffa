# A fabric's directed edges had the wrong times

**Showed as:** an edge of 10 ms with a reverse of 50 ms took 10 ms both ways, and a one-way ring was crossed backwards. Each had only a warning.

**Found by:** a reading of the warnings that excuse a wrong result (model-run).

**Cause:** the importer predates links whose directions differ.

**Fix:** each direction has its own edge's settings. An edge with no reverse is refused where the graph has another way back.

**Test:** tests/e2e/scenarios/test_directed_fabrics.py.

**Failed tries and cost:** refusing every such edge was dropped: editors save each line of a drawing as an arrow, and with no way back no guest there could answer. Routes have no one-way links.
