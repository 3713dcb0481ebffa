# A `when` on a link with background traffic gave each plan its own digest

**Showed as:** with a `when` that changed a loaded link's bandwidth, and a later link of 60 ms or more, runs on three or four hosts differed from one on one core, and from each other.

**Found by:** a tester of timekeeping, on 0.15.0.

**Cause:** a port further on spaces its background by a copy of the changed link, so it must know the cue. The plan allowed for that. But the port had one feeder, so a packet crossed it at once, however far past the cues that its worker knew.

**Fix:** a port that hears cues never counts as having one feeder.

**Test:** `ForwardingTable.LetsNoPacketRunAheadThroughAPortThatMustKnowACue`, and `test_cues.py::test_background_behind_a_long_link_follows_a_cue_as_it_does_an_instant`.

**Cost:** packets wait in the event queue at such ports.
