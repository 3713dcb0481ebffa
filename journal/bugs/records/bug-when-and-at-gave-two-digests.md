# An event with `when`, and the same with `at`, gave two digests

**How it showed.** Two runs had equal traces and output, and `diff` called them different.

**Cause.** A packet is recorded as it joins its downlink, which saves an event. If a cue or a pick may strike its guest, its fate is not known then, so it is recorded as it arrives.
That changes its order among lost packets, and at times its interval. The digest chained packets in order, interval by interval.

| option | why not, or why |
| --- | --- |
| Record on arrival for every guest with any fault | A cue that never falls would still change the digest, and runs with different faults could share no warm-up. |
| Record on arrival always | One more event for each packet of every run. |
| Record ahead always, and correct the fate later | A chained hash cannot be corrected once its interval is saved. |
| Replace the chained hashes by sums | `diff` could no longer compare a run with an earlier release's. |
| **Add a sum of the packets' hashes, and make the digest of that** | Each term has the packet's own times, so order adds nothing that a guest could see. |

**Fix.** Segments of version 7. `diff` keeps a balance for each guest, and calls its packets different once both runs have recorded as many and the sums differ. Repeats of one run are
still compared by the chained hashes.

**Cost.** Eight bytes in each block of received packets, and one hash of 32 bytes for each packet. Every digest with a packet in it changes.

**Tests.** `test_the_written_instant_alone_gives_the_same_digest`. `test_every_kind_of_event_falls_as_if_its_instant_had_been_written` no longer needs an event that makes both runs record alike.
