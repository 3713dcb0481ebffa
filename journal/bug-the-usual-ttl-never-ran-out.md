# A TTL of 64 or more never ran out

**Showed as:** a ping crossed 300 routers, where Linux's would stop at the 64th.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** [it was left so on purpose](bug-routers-did-not-lower-a-ttl.md), for scenarios with such paths.

**Fix:** every TTL runs out. A scenario that needs longer paths says `long_paths: true`, which keeps the old rule. The `irregular` benchmark does.

**Test:** `test_the_usual_ttl_runs_out` and `test_a_long_ttl_runs_out_too`.

**Failed tries and cost:** a larger default TTL would not have served paths of over 255 routers. Routers still send no errors.
