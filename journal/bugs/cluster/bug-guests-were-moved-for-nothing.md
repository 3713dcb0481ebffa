# Guests were moved for room that nobody lacked, or on one look

**Found by** a run on 40 real hosts, and then by a tester of full disks. No result changed.

**How it showed.** Four equal hosts had six guests each, which wrote a temporary file in turn. The run moved guests "for room" again and again, with no disk
over 29% full, and ended with six on each host.

**The cause.** One look at one host's passing file was enough, and nothing checked the real plan against the sketch that had proposed the move.
The same look could also miss a needed move. It was not repeated while the clock stood at a checkpoint, and an estimate over 100% barred the move
although a checkpoint had just fitted. That was found by reading, after CI had once failed `test_large_guests_are_parted_while_a_checkpoint_of_them_still_fits`.
Sixty runs of that test under load did not repeat the failure.

**The fix** is in [the decision](../../decisions/cluster/when-guests-move-for-room.md). A move to a host that has just joined is also dropped if the real plan seats every guest as before.

**Tests.** `WatchedRoom.*` in `tests/unit/cluster/room_watch_test.cpp`.

**Cost.** See the decision.
