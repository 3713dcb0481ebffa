# Guests were moved for a burst that was over before they arrived

**Found by** a developer, who timed corvid-store on 40 real hosts. Its eight metros load their data one after another, each for a fifth of a virtual second and ten seconds of wall time.
In every run the balancer gave one metro's hosts a second worker. The move took effect when that metro was done, stood the clock still for 6 s, and slowed those hosts for the rest of the run.

**The cause** had two parts. A move waits for several checkpoints, and so for up to half a virtual second, but the balancer counted only wall time. And it added up what a different plan would have saved at each reading, though no single plan would have saved that.

**The fix.** Each plan keeps its own savings. On a cluster it must also have saved time for half a virtual second, unless the cause is a far slower host or the flights of messages. A plan that does without a slow host lapses when that host recovers.
The tests are `LumpyLoad.IsNoReasonToMoveBetweenMachinesWhileItIsBriefInVirtualTime`, `LumpyLoad.DoesNotAddUpWhatDifferentPlansWouldHaveSaved` and `BalancerTest.DoesNotLeaveAHostThatHasRecoveredBeforeTheMovePaid`.

**Cost.** On a cluster, a move for a lasting load comes up to a virtual second later.
