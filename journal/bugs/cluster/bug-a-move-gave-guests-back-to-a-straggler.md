# A move gave guests back to a host that was still slow

**Found by** a developer, who slowed one of 40 real hosts to a third under corvid-store. The first move emptied that host. The second was made for another host, and gave the slow one a site again, which later held the whole run back.

**The cause,** as we infer it from the balancer's readings. With `spread`, a plan on all hosts competed with one on the sound hosts, and a site that was idle just then fitted on the slow host.

**The fix.** While an emptied straggler is still slow, only the plan on the sound hosts is made, unless the guests need its room. The test is `Reseating.GivesAnEmptiedStragglerNoGuestsUntilItHasRecovered`.

It happened once more after that fix, late in a run. We infer that the host with two sites had passed half of its disk, so that the planner reached for the straggler's room.
The balancer now makes its plan again before it moves, and drops it if it fills such a host. That test is `BalancerTest.MakesNoMoveThatWouldNeedAnEmptyHostThatIsStillSlow`.

**Cost.** Where guests divide finely, such a host's remaining speed goes unused. That is under half of one host.

**What the second fix broke.** A tester of the balancer emptied one of two hosts, left it at a third of its speed, and then slowed the other to a thirteenth. Every plan filled the first host, so none was used, and the guests stayed on the worst one.
Such a host may now take guests while some are on a host with under half of its speed. The test is `BalancerTest.LeavesASlowHostForAnEmptyOneThatIsLessSlow`.
A bar of 70% was tried first, and let through the move that the second fix forbids. So guests still stay on a slow host if the empty one is less than twice as fast.
