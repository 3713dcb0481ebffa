# A GML graph with node ids of 2^31 or more was refused

**How it showed.** As "Non-integer node id". Shadow takes such ids, and OpenStreetMap's are larger still.

**Found by:** a tester (model-run).

**Cause.** igraph reads any larger number as a real one.

**Fix.** igraph is given small numbers in place of the ids, which are put back afterwards. An id of more than 64 bits is refused as such.

**Since.** [Our own reader](bug-input-was-misread.md) has replaced igraph, and with it the stand-in numbers.

**Test.** `ImportedGraph.GmlIdsMayBeAsLargeAsOpenStreetMaps`. 12 drawn Shadow graphs with such ids ran with the right delays.

**Failed tries and cost.** None failed. Each GML file is scanned once more.

**Tries at breaking.** A tester (model-run) tried nine pairs of ids: the ends of the range, 2^32 beside 0, exponents, `inf`, `nan`, a string, and one
id spelt in two ways. Each gave the right routers or a clear error, but that `1e-5000` was taken for 0. So was any fraction that is too small for a `long double`.
Whether an id is whole is now decided by its digits, and the same test covers it.
