# A `when` on a link made a run on five hosts up to 300 times slower

**Showed as:** a run of 150 ms with long queues took 209 s on a loaded machine, where 0.9.0 took 0.7 s. Cut down to one event, it took 10 s against
0.3 s, with 73,208 messages between hosts against 4,470.

**Found by:** a tester of the network's fixes.

**Cause:** a worker knew of cues only up to its own clock, so the plan could not shift a cued port ahead of the guests. The 130 ms of latency before
that port then gave no lookahead, which fell from 100 ms to 141 µs. The hosts kept that step through 24 s of draining.

**Fix:** where cues change links, news gets only half of its 100 ms to travel. Every worker then knows the cues 50 ms ahead, and a port may lead by
that much. The two runs now take 8,364 and 8,192 messages, and 0.8 and 1.4 s where 0.9.0 took 1.0 s beside them.

**Test:** `test_a_when_on_a_link_leaves_far_hosts_their_lookahead`.

**Failed tries and cost:** no lookahead of such a run exceeds 50 ms. Moving the cued port to the next host would not have helped with a short
`reconverge`, so we did not try it. Of 112 drawn networks, 26 had under a fifth of 0.9.0's lookahead, and 9 still have. Those have latencies of
microseconds on slow links that events reach. A kill or a change of bandwidth can act until a packet's last bit has left, so its time to be sent no
longer counts as lookahead. One such run takes over ten times 0.9.0's messages on five hosts. Letting packets go sooner where no such event exists
would tie a saved state to its later events, and was left out.
