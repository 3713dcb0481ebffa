# Jitter brought packets faster than their link

**Showed as:** packets that were held up behind a late one all arrived 1 ns apart, and overflowed the queue of a next link that was just as fast.

**Found by:** a tester of time and the network, by reading.

**Cause:** the rule that a link never reorders kept them only 1 ns apart.

**Fix:** a packet comes at least its own time on the link after the one before, which never takes it past `jitter`.

**Test:** `test_jitter_overflows_no_queue_of_a_link_that_is_as_fast`.

**Failed tries and cost:** we did not do the same where a latency falls: a busy link would then keep its old latency for ever. Runs with jitter on a
busy link have new digests.
