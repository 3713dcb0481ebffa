# Background traffic was not divided evenly among its paths

**Showed as:** of four shortest paths, the one that parted from the others first got half of the traffic. The manual promises a quarter.

**Found by:** a tester of time and the network, by reading.

**Cause:** each router divided what it got evenly among its ports.

**Fix:** it divides by the number of paths behind each port.

**Test:** `BackgroundTraffic.IsDividedEvenlyAmongTheShortestPaths`.

**Failed tries and cost:** none. Guests' flows are still hashed at each router, as real routers do.
