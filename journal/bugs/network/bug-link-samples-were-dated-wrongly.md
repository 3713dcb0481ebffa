# Links' samples were up to a path's latency late

**How it showed.** Over three links of 300 ms, a packet that crossed the first at 1.0 s was in its row for 1.9 s. On shorter
paths, packets moved between rows from one plan to another. The report's charts and `peak_use` come from the same rows.

**Cause.** A sample was of the worker's interval, but the planner shifts each port's clock.

**Fix.** A port closes its counts when a packet joins it in a later interval, and a sample says which interval it is of.
That can lie across two of the worker's, so readers add the parts up. What quiet ports are left with is sampled once, when
all is over.

**Test.** `test_a_busy_links_rows_are_dated_by_when_packets_joined_it` holds the rows to `hops`. In 169 of 170 drawn
scenarios, all rows were the same on one core and on several hosts with crashes. In the other, an event made a link ten
times faster in mid-interval, and one plan gave that interval's few packets a row while the other left them for the next.

**Cost.** A byte for each sample before compression, a division at each hop, and a second pass for readers. Records of
earlier releases keep their dates.

That one run is bug-link-rows-depended-on-the-plan.md.

**Tries at breaking.** Three TCP flows crossed three links with loss, jitter, full queues and latencies at or just under an interval,
one of which an event lengthened. In six drawn scenarios, the rows were the same on one core and on three hosts, and their running sums
matched `hops`.
