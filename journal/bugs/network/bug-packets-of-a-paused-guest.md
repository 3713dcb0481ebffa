# The packets of a paused guest got their fate too early

**How it showed.** Packets counted as delivered to a guest that was still paused when the run ended early. A paused guest
that an open `last_printed` might kill kept none, even if it was spared.

**Cause.** A fate was final when the packet came, before the pause's end was known.

**Fix.** The NIC keeps packets unless they are sure to be lost. Blocks count how many it keeps and how many a kill
destroys, which gives exact totals with no trace, and readers of the trace work out each packet's fate from the pauses as
they happened. Holding the records back until the pause ends was dropped, since nothing after them could be saved meanwhile.

**Test.** `test_lost_at_guests.py`: the early end, the pick that spares, and a crash in the pause.

**Cost.** Segments have version 3. Digests change where a guest is sent packets while paused.

**Tries at breaking it.** The fix called what a NIC kept at the run's end `in_flight`, for seconds and in neither total,
where a pause that lasts to the end had always meant `guest_paused`. Once the records reach the end, those packets are
`guest_paused` and dropped: `test_what_a_paused_guest_keeps_is_in_flight_until_the_run_ends_though_a_pick_was_open`. The
outside checker had been loosened while a pick was open, and now works out each interval's counts of kept and lost packets
for itself. They, the totals and the trace agreed in some 200 drawn schedules of pauses, kills, starts and picks, with
windows, VMs, early ends and crashes.

Pauses that end just before, at and after the run's end gave the same fates and totals as a build without this fix. That
build's folders, also those that ended early in a pause, pass `verify`, `report` and `collect`.
