# A saved state refused a later cut under background traffic

**Showed as:** `--from` ended with status 2 if a later event cut a link that fed background traffic on.

**Found by:** testers of the network and of saved states.

**Cause:** such an event made the loads be listed in another order and other pieces, from time 0 on, and the two scenarios were compared by that list.

**Fix:** each flow's rates are rounded by themselves, and the list has just the steps of their sum. Its past is then the same whatever follows.

**Test:** `test_a_saved_state_serves_a_run_that_later_holds_the_traffic_back`.

**Failed tries and cost:** none.
