# One scan evicted the pages that were in use

**How it showed.** After 400 MiB were read once, reads of a hot file took 570 µs for Linux's 1.

**Cause.** Every page got the same single second chance, and read-ahead and writes counted as uses.

**Fix.** Active and inactive lists, as on Linux. A second read makes a page active, and so does a read soon after its
eviction, so that a new working set can displace an old one.

**Test.** `PageCache.PagesThatWereUsedTwiceOutlastAScanAndALog`, `PageCache.ANewWorkingSetDisplacesOneThatIsNoLongerUsed`,
and `test_disk_waits.py`: `test_a_scan_in_small_pieces_leaves_the_hot_pages_cached`.

**Cost.** A second look-up for each read.

**Tries at breaking.** Beside a VM guest with 128 MiB, a hot file of 8 MiB outlasted 200 MiB that were written, read, mapped and sent
with `sendfile`, on both. Two readers in step evicted it on both (68 ms to read it again). A hot mapping waited 73 ms in all during a
scan, and on Linux 71 ms.
