# Routers used a dead link after they had reconverged

**Showed as:** with a sender 200 ms away, a failover lost 250 packets where 50 were due.

**Found by:** a tester of time and the network.

**Cause:** a packet's whole route was fixed as it was written.

**Fix:** each router looks up the state of the moment. So a router that any state uses now has routes in every state, and the plan allows for turns
that mix states, even back over the same link. See [the design](../../decisions/network/holding-packets.md).

**Test:** `test_a_router_goes_by_the_routes_of_the_moment`, and `Routes.AreThoseOfAPlainSearchInEveryState`.

**Failed tries and cost:** the search goes through the states again whenever it has found a new router. Routers beside a link that changes lose the
shortcut for ports with one feeder.
