# Whether a link had a row could depend on the plan, if an event made it faster

**How it showed.** With six changes of bandwidth in a second, 19 of 60 drawn scenarios had other rows in `links` on one, two
and three hosts. Totals were exact.

**Cause.** A port's bytes were held against 1% of its present bandwidth, at the end of its own interval and at the end of its
worker's. Where the worker's ended before the change, the old bandwidth earned a row that it did not earn elsewhere.

**Fix.** A port that events may change makes that comparison before every packet, and remembers that it has earned a row. No
end of an interval can then see more than the port does itself. None of the 60 scenarios differs.

**Test.** `test_a_link_that_was_busy_before_it_got_faster_has_a_row_under_any_plan`, which failed before the fix.

**Cost.** A branch at each hop, and a comparison at ports that are not plain. Not measured.

**Tries at breaking it.** 14 drawn scenarios had eight changes of bandwidth each, some for as little as 3 ms and some with loss,
latency, jitter or the queue changed too. Each had the same rows on one, two and three hosts.
