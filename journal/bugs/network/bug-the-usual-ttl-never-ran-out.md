# A TTL of 64 or more never ran out

**Showed as:** a ping crossed 300 routers, where Linux's would stop at the 64th.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** [it was left so on purpose](bug-routers-did-not-lower-a-ttl.md), for scenarios with such paths.

**Fix:** none. It is still open.

**Test:** `test_the_usual_ttl_runs_out`, which is expected to fail.

**Failed tries and cost:** cdf02b8b let every TTL run out, with a new key for scenarios that need longer paths, and 5efa269c warned of those. It was undone.
Our own ten cells, the irregular benchmark and a test's 8,000 routers all lost their packets, and the warning missed a detour after a link went down. That was worse than the bug.
A larger default TTL would not serve paths of over 255 routers.
