# `tcp.retransmits` was a few more than the trace's retransmissions

**How it showed.** In a third of 60 random scenarios, the summary counted 1 to 5 more than the `retransmission` column.

**Found by:** a tester of the operator's tools (model-run).

**Causes.** There were two.
- A SYN that arrives twice at one instant, as under `access.duplicate`, is answered twice at that instant. The trace held each segment only against
  earlier instants, so neither answer was marked.
- A SYN or SYN-ACK was counted when its repeat was asked for. If the last one still waited for room on the uplink, only one went.

**Fix.** The trace goes by each packet's turn in its instant, which segments of version 3 have. `Connection::send_syn` counts a copy when it goes.

**Tests.** `test_a_segment_that_is_sent_twice_at_one_instant_is_a_retransmission_once` and `Opening.ASynThatWaitsForRoomIsNotCountedAsSentAgain`.

**Wrong guesses.** Loopback, which is counted but not traced: the difference stayed with no such connections. Then segments that were still queued at
the end: it stayed with any duration.

**Cost.** None measured. Records of 0.3.0 and earlier have no turns, and are marked as before.

**Tries at breaking:** by a tester of the fix, model-run. Transfers with 3% loss that 0.3.0, 0.4.0 and 0.5.0 saved have the same trace as before, byte for byte.
