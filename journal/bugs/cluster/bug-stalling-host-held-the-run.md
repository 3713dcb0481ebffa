# One host whose workers always stalled held the run for ever longer

**How it showed.** On one host of three, guests looked for a file on a network mount that never answered. The host got three stalls, was left out, was taken back
seconds later and got guests again, each time with twice the patience: 1, 2 and 4 timeouts, then 8, 16 and 32, and so on to 256. In 200 timeouts the clock
reached 21 s and stood for 194 of them. With that host's agent dead it reached 394 s. No result was wrong.

**Found by:** a tester of the cluster under faults.

**Cause.** The doubling is meant for a slow host, but held as well for one that never goes on. Nothing weighed it against giving the guests to others.
If the run made any progress between stalls, the host was not even left out.

**Fix.** From its workers' third stall, plans avoid the host for 32 times as long as those stalls have cost in the whole run. By then its patience is one timeout again.
Each epoch decides afresh: the host gets guests if the others have no room or no cores for them, after a shortage, or if more than half of the members stall.

**Not taken.** A longer rest before the host is called again. It would then be out of reach when a second fault made its vote or its copies needed.

**Tests.** `AHostWhoseWorkersAlwaysStallCostsThreeStalls`, `AHostWhoseWorkersStalledGetsGuestsAgainWhenItIsNeeded`,
`WorkersThatAreSlowOnEveryHostNeverLeaveTheGuestsWithoutAHost` and `AHostIsAvoidedFromItsWorkersThirdStallAndForLongerEachTime`.

**Cost.** A host that was only slow three times in a row has no guests for at least 224 timeouts. One that always stalls costs seven timeouts each time that it is tried.
A host whose own disk stalls is treated as before.

**Tries at breaking:** 1,500 modelled schedules of two to five hosts, with and without progress between the stalls; the loss of the only other host while one is avoided;
and slow workers on every host. With real agents and the hung mount, the same 200 timeouts now hold three stalls, and the clock reaches 559 s.
With each of the host's workers stopped for 280 timeouts, it was tried once more, from a patience of one timeout.

By a tester of the fix, model-run: with two and three real hosts, a guest pinned to the one that stalls, and then another host paused or cut off. The pinned guest moved too,
and the avoided host got the guests back when it was the last. No safety or liveness check failed in the modelled schedules on 6,000 more seeds.
