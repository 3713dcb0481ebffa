# A sliver of an interval showed a link as full

**Showed as:** a link with a tenth of its load had a `peak_use` of 1, in a run that ended 0.48 ms into an interval. An existing test caught it, an hour after the change that caused it.

**Cause:** the mend of the last interval's use divided by the part that had been run. One packet of 1 ms had started in that part.

**Fix:** the use is judged over at least 10 ms and ten packets. Counting only the bits that were sent before the end would not have helped, since the link really was busy for most of that half millisecond.
Taking the run's last 100 ms would have brought back the first bug, for a load that begins late.

**Test:** `network/test_queues_at_the_end.py`.
