# Background traffic queued again after joined or parallel links, and after an event

**Showed as:** a guest's packets took up to twice as long beside background traffic as beside the same load from guests.

**Found by:** a tester of [the earlier fix](bug-background-queued-again-after-a-fast-link.md).

**Cause:** each entry knew only its own slowest link, as it was at the start. Where entries disagreed, or came by several links, the port forgot their spacing.

**Fix:** `Spacing` knows the links that each part of the traffic has crossed. At each port, and again at each change of a bandwidth, it divides the traffic by the links that it has shared. A shared link spaces
all of it, unless the parts' own links are slower together, or it is four times as fast as the port. Only the loads in the scenario change, so earlier records replay as they did.

| A probe's time, over that beside guests | Before | After |
| --- | --- | --- |
| Two slow links join a fast one | 1.46 | 0.96 |
| An event makes the bottleneck, by `at` or by `when` | 1.39 | 1.00 |
| An event makes a later link faster | 1.38 | 0.97 |
| Parallel links | 1.19 | 0.95 |
| The highest of 60 drawn paths | 1.36 | 1.12 |
| The lowest of those | 0.70 | 0.70 |

**Test:** `test_spacing_lasts_through`, and `test_entries_that_have_shared_a_link_do_not_queue_again_after_a_faster_one`, which gave 2.06.

**Failed tries and cost:** the first oracle sent one flow, which took only one of two parallel links. Such runs have new digests. A saved state does not serve a run whose later event makes a new link space the traffic,
so that run begins at time 0. The old rule still holds past 16 spacing links in a network, or 64 kinds of traffic at a port. A link that a `when` slows is followed only where no earlier link is slower than the last one.

## What was left open: small packets were too quick

[It is mended since](../../decisions/network/carrying-the-spacing.md).

The drawn paths showed an older error the other way. Over ten equal hops at 40% load, a probe of 100 bytes takes 5.8 ms, and 9.9 ms beside a guest's traffic. A small packet gains on the full one ahead at each hop, and stays
behind it once it has caught up. But each port draws afresh whether one is just ahead. The error is at most one full packet's time for each hop.
`test_small_packets_catch_up_with_the_traffic_on_a_long_path` is expected to fail.

A fix was designed, and not built for want of time. A packet would carry a bit for having left just behind a background packet. The next port would then bring one of its own forward, and skip a later one to keep the rate.
That needs a mark in the scenario too, so that `hops` replays earlier records by their rule.
