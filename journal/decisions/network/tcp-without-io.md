# TCP: small when idle, linear under loss

## The problem

Corvid has 400,000 connection ends. Nearly all are idle at any instant, and each is cold when its next packet comes. The
same code must also carry a bulk flow with thousands of segments in flight and holes among them.

## Choices

**Pull, not push.** The uplink can refuse a packet. If the sender pushed segments, every place that sends (new data, a
copy, a probe, an acknowledgement) would need its own way to take one back. Instead `Sender::next()` only proposes, and
`on_sent()` commits after the output has taken the segment. A timer sends nothing: it grants an exemption that the next
proposal uses. A refusal then needs no code at all, and the seeded transfers refuse output in one tick out of ten.

**Pay for trouble when it comes.** `Recovery`, `Reassembly` and the congestion control object are on the heap and are
made on first need. The scoreboard holds one segment inline. A request and its reply allocate only their bytes. We
aimed at 512 bytes and first measured 528; the counters for `TCP_INFO` are the largest part that is not protocol.

**Early bytes go straight into the receive ring**, beyond its end, with only their ranges kept aside. Filling a hole
copies nothing.

**No sorted list for RACK.** Linux keeps every packet on a list in order of sending. But first transmissions already
lie in that order in the scoreboard, so a cursor does for them, and copies go in a queue of their own. Each is passed
once. SACK blocks repeat in every acknowledgement, so runs of sacked segments are joined as they are crossed.

We built no alternative to these, so there are no rival numbers. In a profile of Corvid's small scenario with 90 clients
on one core, all of `tcp::` was 3.9% of the samples, which left little to gain.

## What we got wrong

- `std::ranges::copy` on a span of const bytes is a byte loop in GCC 12. In a 10 Gbit/s iperf3 run, `write_segment` and
  `ByteRing::place` were 17% and 15% of the samples, and the first guess was cache misses on the rings. With `memmove`
  the run took 3.8 s of user time instead of 5.8.
- The receive window grew on data beyond a hole. For a peer without SACK that turns each duplicate acknowledgement into
  a window update, so fast retransmit never fired: the timeline test saw the copy at 310 ms instead of 110.
- A timeline test expected a delay spike to cost two copies, and got eleven. The late acknowledgement of the first segment
  was taken for its copy's, so RACK declared the rest lost. We believed that Linux does the same, and bent the test. Then
  we paused the receiver of a VM's flow for 300 ms: Linux sent 57 copies in the whole flow and we sent 116. It ignores a
  copy whose acknowledgement echoes an older timestamp. Now we do too, and the test is as first written.

8,000 seeds of the random transfer test pass under AddressSanitizer and UBSan; 400 run in the suite.
