# A coordinator that one host still heard held up the run

**Showed as:** a detached run's coordinator was cut off from a majority, but not from all. The takeover took 14 to 16 timeouts, against 2 after a clean cut.

**Found by:** a tester of the promises (model-run).

**Cause:** it waited 12 timeouts for the lost hosts, and nobody takes over while one host hears a coordinator.

**Fix:** a deputy without a majority waits for one timeout, unless its voters had dwindled so far that no other could take over.

**Test:** `Takeovers.SoonFollowACoordinatorThatOnlyAMinorityHears`.

**Failed tries and cost:** after a split that heals by itself, the run is resumed and not merely recovered.
