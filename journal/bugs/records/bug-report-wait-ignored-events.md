# The report's peak wait ignored a change of bandwidth

**Showed as:** it showed 21.7 µs where packets had waited 223 ms.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the page divided the peak queue by the link's first bandwidth.

**Fix:** the wait is the longest in the packets' hops. The column of bandwidths now says that it has the first.

**Test:** `test_the_reports_figures_are_the_traces_under_events`, which also recounts the totals, drops, bins and guests' traffic.

**Failed tries and cost:** dividing by the bandwidth of the sample's time was not built: it misses background traffic, and a change while packets wait. `report` now sends the trace through the network again, on one core.
