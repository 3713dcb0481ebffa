# A short transfer through a shallow queue can be 15% quicker than Linux's

**Open.** `test_tcp_on_short_paths.py::test_a_short_transfer_through_any_one_shallow_queue` is expected to fail.

**How it shows.** At 5 Gbit/s and a round trip of 200 µs, 3 MB take 12 to 15% less time than in a VM guest through queues of 30, 50
and 70 KB, and are within 3% through 20, 25 and 40 KB. Transfers of 20 MB through 30 KB agree within 2%. Those figures are under `cpu: free`. Under the default
model other depths are off, and one was 17% slower.

**What is known.** For 30 KB the two traces agree until slow start first overflows the queue. In that round and the next, the
bursts that stand for segmentation offload are cut at other places. Linux's come later and larger, it loses segments in its
recovery too, and it goes on with a smaller window. Which rule of `tcp/batcher.cpp` differs was not found, and no fix was tried.
