# A skip to the end was never told

**Showed as:** one host had finished, while the others crept on past the run's end for ever. It needs no fault.

**Found by:** the schedules of horizons, in two of 52,000 seeds.

**Cause:** the relay read the skip, and then the clocks. A worker made the skip in between, so the message had its clock but not the skip. The others would have made the same skip from its outlook, but the relay had caught the worker in the middle of writing that. Nothing changed on that host afterwards, so it said no more.

**Fix:** the relay reads the skip after the clocks.

**Test:** `Horizons.HoldInAnyOrder`.
