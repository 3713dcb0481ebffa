# A mapped file that was larger than the cache gave SIGBUS on a sound disk

**Found by** a tester of real stores.

**How it showed.** etcd died of `SIGBUS` with 24 MB of values and a cache of 8 MiB, and so did RocksDB with `--mmap_read`. A `write` from
such a mapping gave `EFAULT`.

**Cause.** `MappedReads` read a page, and took its absence from the cache for a failure. But the cache evicts by groups of 64 pages, so a
page that joined the oldest group left at once. So did every page that was read while dirty ones filled the cache.

**Fix.** `Disk::read_now` says which page failed, so nothing is inferred. That alone would turn the crash into a thread that faults for
ever. So the cache also spares the pages that faults wait for, and the last 16 that have arrived, since one instruction may need several.

A store had the same trap. While another disk kept the cache over its limits, the page that a fault had just made dirty was written and
closed before the store. As on Linux, a disk with only a few dirty pages is now neither throttled nor written in the background.

**Not taken.** To move a group to the young end whenever it gains a page would change every overflowing cache's hit rate, and would not
help while dirty pages fill the cache.

**Test.** `files/test_drawn_cache_use.py`. Seven of its first eight seeds failed before, and 160 pass now.

**Cost.** A full cache can hold 16 pages more than its size. Digests change where a mapping waits for the disk and the cache overflows.
