# A stand-in's packet woke nobody

**Showed as:** a replay stood still until a timeout of 100 ms.

**Found by:** the schedules of horizons, in one of 55,000 seeds.

**Cause:** a sleeper that has got a packet is woken when the relay next shows a clock or a promise. A stand-in's clocks are ignored while they are behind the lost host's, so nothing was shown.

**Fix:** the relay calls its workers after such a message.

**Test:** `Horizons.HoldInAnyOrder`.
