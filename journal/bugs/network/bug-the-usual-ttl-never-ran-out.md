# A TTL of 64 or more never ran out

**Showed as:** a ping crossed 300 routers, where Linux's would stop at the 64th.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** [it was left so on purpose](bug-routers-did-not-lower-a-ttl.md), for scenarios with such paths.

**Fix:** in 0.14.0 every TTL runs out, unless the scenario says `long_paths: true`. That is the try below, with two changes. The warning now comes from a packet that really ran out, so it cannot miss a detour.
And the three scenarios of our own that need the key have it. A hop costs what it did, since the key is read only once a TTL is down to 1.

A default TTL that grows with the network's diameter was thought of. It needs no key, but a program could never meet a limit that it would meet in production, and 255 would still be too little.

**Test:** `test_every_ttl_runs_out`.

**Failed tries and cost:** cdf02b8b let every TTL run out, with a new key for scenarios that need longer paths, and 5efa269c warned of those. It was undone.
Our own ten cells, the irregular benchmark and a test's 8,000 routers all lost their packets, and the warning missed a detour after a link went down. That was worse than the bug.
A larger default TTL would not serve paths of over 255 routers.
