# A coordinator that was cut off shrank the voters to itself and one other

**Showed as:** the storm's seed 740366. `host1` coordinated, and was cut off from both other hosts for three seconds. It then died, and those two had no majority.

**Cause:** it gave up `host0` first, and proposed the voters `host1` and `host2` without an election, as it may for a host without guests. `host2` accepted that once the cut had healed. `host1` breaks the tie of those two.

**Fix:** a coordinator dismisses a host in that way only while it has lately heard a majority of the others. Otherwise it calls an election, which proposes nothing until a majority has answered.

**Test:** `Takeovers.NeedNoHostMoreAfterACoordinatorHasLostItsMajority`.

**Still so:** a coordinator that rightly drops one of three hosts leaves two voters. If it is the lower of those and then dies, the run waits for it, although the dropped host is sound. Nothing saved is lost.
