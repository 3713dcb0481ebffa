# The packets of a paused guest got their fate too early

**How it showed.** Packets counted as delivered to a guest that was still paused when the run ended early. A paused guest
that an open `last_printed` might kill kept none, even if it was spared.

**Cause.** A fate was final when the packet came, before the pause's end was known.

**Fix.** The NIC keeps packets unless they are sure to be lost. Blocks count how many it keeps and how many a kill
destroys, which gives exact totals with no trace, and readers of the trace work out each packet's fate from the pauses as
they happened. Holding the records back until the pause ends was dropped, since nothing after them could be saved meanwhile.

**Test.** `test_lost_at_guests.py`: the early end, the pick that spares, and a crash in the pause.

**Cost.** Segments have version 3. Digests change where a guest is sent packets while paused.
