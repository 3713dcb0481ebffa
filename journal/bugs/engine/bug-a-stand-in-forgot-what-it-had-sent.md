# A stand-in forgot what it had sent

**Showed as:** after a replay, a survivor aborted with "a packet came from another worker too late".

**Found by:** the schedules of horizons, in one of 1,500 seeds, as soon as they drew mostly idle runs.

**Cause:** a skip is sound only if each outlook allows for the packets that the others admit to. The lost worker had sent one just before the checkpoint, and the survivor's outlook was from before it had read that. The restored worker admitted to no packet, so its host skipped on that old outlook.

**Fix:** a restored worker admits to having sent up to the checkpoint. No skip then rests on an outlook from before it.

**Test:** `Horizons.HoldInAnyOrder`.

**Cost:** one round after a restore, before the first skip.
