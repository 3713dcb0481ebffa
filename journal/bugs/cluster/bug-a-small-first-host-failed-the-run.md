# A small first host failed a run that the second had room for

**Found by:** the author of the judging of room, as a known cost.

**Showed as:** `does not fit` on two hosts, although the same run completed with the hosts listed the other way round.

**Cause:** the first host breaks the tie of two, so the second had no majority without it.

**Fix:** the small host stays a voter for one more epoch, in which the other is the only member and fetches its files. It is then left out. That also serves if the small host is refused older copies, which failed the run in either order.

**Test:** `test_either_of_two_hosts_goes_on_if_the_other_is_too_small`, and `RoomSchedules.EitherOfTwoHostsGoesOnIfTheOtherHasNoRoomForRecords`.

**Cost:** none. Such a run has one copy, and `resume` still needs the first host's vote.
