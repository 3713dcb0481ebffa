# A fast plan kept guests on a disk that was filling

**Showed as.** In 14 of 100 drawn clusters, one host's guests grew until they and a checkpoint needed 1.1 to 3.7 times its disk. All guests together needed 55% of the disks.

**Found by:** a check of [0.10.0's fix](../files/bug-one-disk-filled-while-others-had-room.md), with guests that grow in steps and loads that are drawn afresh.

**Cause.** That fix guarded only the balancer's own moves. A move for room, a recovery and a move back all take the planner's best plan. There a full disk only multiplied the predicted slowdown, by at most five, so a faster plan won though no checkpoint would fit.
And nothing moved between 90% and 100% of a disk, where a checkpoint still fits.

**Fix.** The planner drops each plan that fills over 70% of a disk, with a checkpoint, if another has clearly more room. Guests move for as long as a checkpoint fits.

**Test.** `GrowingGuests.FillNoDiskWhileTheClusterHasRoom`. It leaves out other hosts' copies, and the run of Ceph was not repeated.

**Failed tries and cost.** The first rule also parted guests that were 1 µs apart, on disks that were nearly full either way, and a test of `cluster/test_room.py` objected. Where no plan stays under 70%, one that is 30 times as fast is therefore kept.
Elsewhere such guests are now parted once they outgrow a disk, and the run is slower for it.
