# A name moved while another kill still held its guest

**Showed as:** a `kill` with `for` and `address` overlapped a second kill. The name moved at the end of the first `for`, and the summary said so, although the guest was still off.
Two such kills moved it twice. A `start` with an `address` that came just after the end of a `for`, at the same instant, moved the name of a guest that had booted with its old address. Nobody could then reach it.

**Found by:** our own list of what 0.11.0 left undone, and a reading of the code for the last two.

**Cause:** a move counted if its `for` ended before any boot, or if any boot had its instant.

**Fix:** a move counts only if its guest boots after it at that instant, and only one does. `Returns` works out every moment at which the guest may come back, and there is a move at each.

**Test:** `test_a_name_moves_only_when_the_last_kill_lets_its_guest_go`, and the three after it.

**Failed tries and cost:** we weighed a move at every later end of a kill. But every guest has every move, so 100 such kills among 1,200 guests would pass the limit of 5 million. Kills
whose order is known now add moves only where they overlap, or where the others could bridge the gap. Many kills of one guest under several `when`s count for more towards that limit than they did.
If two `when`s bring a guest back on the same nanosecond, the summary may list its one move twice, as in 3 of 200 draws that were made to coincide.
