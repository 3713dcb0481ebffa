# A call on a cold mapping stayed slow after the disk had recovered

**How it showed.** With `disk.bandwidth: 1MBps` for 1 s, one `write` of 60 MB from an uncached mapping took 63 s. A VM's took 1.3 s.

**Found by:** a tester of guests under events (model-run).

**Cause.** A copy cannot wait, so it submits all its reads at one instant, and requests that are queued keep their times.

**Fix.** A read or write of over 256 KiB on a file first waits for the pages of all its buffers, a millisecond of the disk at a time. Pipes and sockets take only a buffer's worth at once.

**Test.** `test_a_call_on_a_cold_mapping_is_slow_only_while_the_disk_is`.

**Tries at breaking:** by a tester of the fix, model-run. The first version covered only a write's first buffer, so a `writev` of 64 KiB pieces and a `read` stayed slow. Both are now cases of the test.
A second tester ran 17 transfers beside a VM: threads that append or share a position, signals, stops, a kill, a descriptor replaced, the source truncated or unmapped, direct and limited
writes. None was torn, short or wrong, and restores changed nothing. A small write that came while a large one waited for its source went first, and on Linux second. [That is mended](../files/bug-calls-read-pages-that-the-disk-cannot.md).

**Second fix.** Pages past half the cache's size are still submitted at once, since to read them beforehand would push out the first. So are the writes for which a
`read` into a shared mapping waits when it has made too much dirty. Both stayed slow. The disk's queue now looks ahead in the scenario,
as an uplink's does, and gives each request the `bandwidth` and `iops` of its turn. It starts to do so only at the first change of either, so that a study's runs can share all that comes before.

**Tests.** The last case of the test above, `test_requests_that_are_queued_get_the_speed_of_a_later_event` and `test_a_slow_disk_whose_end_differs_is_not_shared`.

**Cost.** Runs that differ in when a slow disk recovers share a warm-up only until it is slowed. An event whose `last_printed` has yet to pick cannot be foreseen.

**A bug of the second fix.** A tester of it (model-run) found a study's run whose digest was not the one that it has alone. The disk keeps its place among all of its guest's events, but runs had to agree only
on those of its speed. So a run could inherit a place that was past the disk's recovery in its own list. They must now agree on all the guest's events from the first change of speed to the last.
The test is `test_a_slow_disk_is_not_shared_if_other_events_differ_before_its_end`.
