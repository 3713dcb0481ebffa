# A link that a cue had cut went on carrying

**Showed as:** a link that a `when` took down sent its queue for 3.2 s more. With `at`, a short outage let the queue live, and even took packets in
while it lasted.

**Found by:** a tester of time and the network.

**Cause:** ports ran ahead of the guests, heard of cues only from later packets, and had passed their queue on by then.

**Fix:** a port that cues can change holds its packets, is never shifted ahead of the guests, and is woken by the news. See [the
design](../../decisions/network/holding-packets.md).

**Test:** `test_a_link_that_is_down_for_a_moment_loses_its_queue` and `test_an_access_link_that_is_down_carries_nothing`.

**Failed tries and cost:** such a port has less lookahead, and one more event for each packet until its cues have fallen.
