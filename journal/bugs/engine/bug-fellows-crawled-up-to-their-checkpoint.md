# Fellows crawled up to their checkpoint

**Showed as:** several hosts were lost together, soon after a move. Their stand-ins then gained one lookahead for each timeout of 100 ms.

**Found by:** the schedules of horizons, in their first thousand seeds.

**Cause:** under a new plan, workers may begin up to an interval before the checkpoint. But fellows doubted each other's promises until the checkpoint's own instant, and a quiet worker does not move its clock.
In a data centre, with 22 µs of lookahead, arithmetic gives seven minutes for that interval.

**Fix:** the relay goes by the clock with which the workers really begin.

**Test:** `Horizons.HoldInAnyOrder`.
