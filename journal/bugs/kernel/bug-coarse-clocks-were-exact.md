# The coarse clocks were exact, and so Ceph spun

**How it showed.** In corvid-repair's small size, one OSD made 8.4 million calls where the others made 0.1. It held up the whole run while the rack was being declared down.

**Found by:** `--strace` of that OSD (model-run). With 120 OSDs, 8 MB each is enough. So are ten, with `vars.rate=100`.

**Cause.** Nearly all were `epoll_wait` with a timeout of 0. The OSD most likely had the hottest object, whose requests waited for a dead replica until they reached Ceph's limit on clients' messages.
Ceph then tries again on a timer of 1 ms, by a coarse clock, and rounds what is left of that down to milliseconds. On Linux that clock has seldom moved since the timer was set, so 1 ms is left.
Ours was as fine as the others, so 999 µs were.

A loop of that shape made 922 calls a second on a Linux with `HZ=250`, 4.8 million as a guest, and 990 after the fix. Ceph's own pull request 53477 reports such spinning on real hosts, so it is not
impossible there. We first took that for the answer, until the timeouts of 9,999 ms in the trace gave our clock away.

**Fix.** `CLOCK_MONOTONIC_COARSE` and `CLOCK_REALTIME_COARSE` move every 4 ms, as on Debian, and `clock_getres` says so. `time` and the times of files are still exact.

**Test.** `conformance.time.coarse_clocks_tick`, which passes on Linux. `conformance.process.filters_and_the_vdso` had asserted that all clocks have one resolution and move at each read. It now compares each with its own call.

**Cost.** Digests change for programs that read those clocks, among them Ceph and, through jemalloc, Redis. Ten OSDs with 1,000 requests a second had not ended after 174 CPU seconds, and now take 78.

**A test that had been lucky.** nginx reads those clocks too, and its example then failed. A reload that ends a worker during a TLS handshake turns that HTTP/2 connection away, and 0.14.0 met the same on one of six other seeds.
The example's client now tries once more after that error alone. All of twelve seeds pass, two of them by the second try.
