# A coordinator that was cut off shrank the voters to itself and one other

**Showed as:** the storm's seed 740366. `host1` coordinated, and was cut off from both other hosts for three seconds. It then died, and those two had no majority.

**Cause:** it gave up `host0` first, and proposed the voters `host1` and `host2` without an election, as it may for a host without guests. `host2` accepted that once the cut had healed. `host1` breaks the tie of those two.

**Fix:** a coordinator dismisses a silent host in that way only while it has lately heard a majority of the others. Otherwise it calls an election, which proposes nothing until a majority has answered.

The rule first applied to closed connections too. A host that kept restarting then cost an election whenever a sound host's beats were late, and a run with no room for checkpoints never ended.
`RoomSchedules.AHostThatFailsWheneverItIsTakenBackDoesNotKeepTheRunAtItsStart` caught that.

**Test:** `Takeovers.NeedNoHostMoreAfterACoordinatorHasLostItsMajority`.

**Still so:** a coordinator that rightly drops one of three hosts leaves two voters. If it is the lower of those and then dies, the run waits for it, although the dropped host is sound. Nothing saved is lost.
