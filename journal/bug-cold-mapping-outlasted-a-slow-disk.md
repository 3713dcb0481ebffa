# A call on a cold mapping stayed slow after the disk had recovered (partly open)

**How it showed.** With `disk.bandwidth: 1MBps` for 1 s, one `write` of 60 MB from an uncached mapping took 63 s. A VM's took 1.3 s.

**Found by:** a tester of guests under events (model-run).

**Cause.** A copy cannot wait, so it submits all its reads at one instant, and requests that are queued keep their times.

**Fix.** A write of over 256 KiB to a file first waits for its buffer's pages, a millisecond of the disk at a time. Pipes and sockets take only a buffer's worth at once.

**Test.** `test_a_call_on_a_cold_mapping_is_slow_only_while_the_disk_is`.

**Still open.** Only the buffer's first run of a file's pages is read so, up to half the cache. The rest, and a large `read` into a cold mapping, are still submitted at once. The
test's second case is an expected failure. A whole fix would let a call stop at a page and go on later.
