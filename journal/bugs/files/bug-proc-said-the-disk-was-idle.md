# /proc said that the disk was idle

**How it showed.** Through 32 MiB of writes and a sync of 0.6 s, `Dirty`, `Cached`, `pgpgout` and `/proc/diskstats` stayed at 0.

**Cause.** Those files were written before the disk had a cache or a queue, with zeros so that parsers would find every line.

**Fix.** They are made from the cache's own counts, and from `DiskStatistics`. The queue knows a request's answer as it is submitted, so the
statistics keep the latest requests and leave out those that are still under way. Lines that nothing counts, such as `Mapped` and
`pgfault`, are gone: a missing figure misleads nobody.

**Test.** `files/test_disk_statistics.py`, against a VM and against arithmetic.
