# A call on a cold mapping stayed slow after the disk had recovered (partly open)

**How it showed.** With `disk.bandwidth: 1MBps` for 1 s, one `write` of 60 MB from an uncached mapping took 63 s. A VM's took 1.3 s.

**Found by:** a tester of guests under events (model-run).

**Cause.** A copy cannot wait, so it submits all its reads at one instant, and requests that are queued keep their times.

**Fix.** A read or write of over 256 KiB on a file first waits for the pages of all its buffers, a millisecond of the disk at a time. Pipes and sockets take only a buffer's worth at once.

**Test.** `test_a_call_on_a_cold_mapping_is_slow_only_while_the_disk_is`.

**Tries at breaking:** by a tester of the fix, model-run. The first version covered only a write's first buffer, so a `writev` of 64 KiB pieces and a `read` stayed slow. Both are now cases of the test.
A second tester ran 17 transfers beside a VM: threads that append or share a position, signals, stops, a kill, a descriptor replaced, the source truncated or unmapped, direct and limited
writes. None was torn, short or wrong, and restores changed nothing. One difference stays: a small write that comes while a large one waits for its source goes first, and on Linux second. Both are whole.

**Still open.** Pages past half the cache's size are still submitted at once, since to read them beforehand would push out the first. So are the writes for which a
`read` into a shared mapping waits when it has made too much dirty. The test's last case is an expected failure. A whole fix would let a call stop at a page and go on later.
