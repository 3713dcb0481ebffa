# Root escaped Compose's `ulimits`

**Showed as:** with `nofile: 256`, Redis raised its hard limit to 10,032.

**Found by:** a tester of guests (model-run).

**Cause:** root kept every capability, where Docker's lacks `CAP_SYS_RESOURCE`.

**Fix:** a service with `ulimits` loses the capabilities that pass them, unless `cap_add` or `privileged` gives them.

**Test:** `test_root_raises_its_ulimits_only_with_the_capability`. Docker's defaults are from its source, and Docker was not run.

**Failed tries and cost:** none.
