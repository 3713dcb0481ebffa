# `hosts add` took a host that no other could call

**Showed as:** `localhost:7400`, beside the coordinator, became a member with status 0. It then cost a recovery, and kept coming and going.

**Found by:** a tester of the cluster (model-run).

**Cause:** the new host called two members, but none called it.

**Fix:** a member calls it too, before it is voted in.

**Test:** `test_a_host_that_the_others_cannot_call_is_not_added`.

**Failed tries and cost:** none failed. An addition takes one more call.
