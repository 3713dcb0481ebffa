# A failed disk took the page cache from the sound ones

**Found by** a tester of real stores.

**How it showed.** While a program wrote to a disk with `errors: 100%`, hot reads from another disk took 200 times as long. A VM's did not.

**Cause.** Under `failed_sync: dirty` a page whose write has failed stays dirty. Such pages grew without limit, pushed out all clean ones,
and kept the cache over the limit at which the writers of every disk are throttled.

**Fix.** `PageCache` knows which dirty pages were refused. They take none of its room and count against no limit. The background and
throttled writers pass over them, and a sync or the write-back after 30 s tries them again.

**Not taken.** To stop the writer at the limit, as FreeBSD would, leaves a fifth of the cache lost and the other disks throttled. Linux gives
the pages up and lets the writer go on, and with this fix the times are the same as there.

**Test.** `files/test_drawn_cache_use.py`, and `PageCache.RefusedPagesTakeNoRoomAndASparedPageStays`.

**Cost.** The cache may hold more pages than its size, by the refused ones. Digests change where writes in the background fail.
