# A replay was over before it began

**Showed as:** two hosts were lost just after a restore, and the run then stood still for good.

**Found by:** the schedules of horizons, in one seed that did not come again in 20,000. It was traced by printing every message of that very build.

**Cause:** the survivors' workers had yet to start, so the stand-in was at once far past their clocks, and ended its replay while it was still mute. It so never wrote to a peer that had a waybill of the lost host's, and that peer believed no clock of it again.

**Fix:** the survivors count as being at the checkpoint at least.

**Test:** `AStandIn.IsNotPastTheLossAtOnceIfTheSurvivorsHadYetToStart`.
