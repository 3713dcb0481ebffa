# A drain of the coordinating host returned before the hand-over

**How it showed.** The host that coordinated a detached run was switched off as soon as `hosts drain` returned. That cost a timeout, and all guests went back to the checkpoint.

**Found by:** the [outside check](../../releases/promise-checks.md), with seed 24564 (model-run).

**Cause.** The coordinator answered once the host had no guests, copies or vote. It did not know that it was itself running there.

**Fix.** A coordinator never says that its own host is drained. The command keeps asking, so it is the successor that answers, once it has been elected.

**Test.** `Detached.TheHostThatCoordinatesMayBeSwitchedOffOnceItIsDrained`, which failed at its first seed.
