# A mute stand-in settled no waybill

**Showed as:** after a rehearsed replay in a plan with a tree, one host never believed the replaced host's clock again, and the run stood still for good.

**Found by:** the schedules of horizons, in three of 52,000 seeds.

**Cause:** the peer had a waybill of the lost host's. A stand-in owed a settling message only to peers that it had written to. This one followed a long skip past the loss while it was still mute, and so had written to none.

We first blamed the serials' order: the lost host may have agreed to a skip that no survivor had, so that its waybill outranks the stand-in's. That is possible by reading, and is mended too, but it changed none of the three seeds.

**Fix:** a stand-in owes every peer a serial from the start. Survivors also tell it the latest serial's clock that they have seen, and it stands in until it has passed that.

**Tests:** `Horizons.HoldInAnyOrder`, and `AStandIn.OutlastsTheSerialsOfALostHostThatAloneHadAgreedToASkip`.
