# A change of `bandwidth` overwrote `upload`

**Showed as:** halving the bandwidth of a guest with `upload: 1Mbps` let it send at 50 Mbit/s.

**Found by:** a tester of the network (model-run).

**Cause:** the change copied `bandwidth` to both directions.

**Fix:** `upload` follows `bandwidth` only while neither the guest nor a change that still holds gives it. A key in the saved change says so, and so earlier runs' hops are
still worked out by their own rule.

**Test:** `test_a_change_of_bandwidth_leaves_a_given_upload_alone`, also with an `upload` that equals the first `bandwidth`.

**Failed tries and cost:** none failed. Such runs get new digests.
