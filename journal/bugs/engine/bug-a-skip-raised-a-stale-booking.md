# A skip let a worker pass its horizon

**Showed as:** in one run of ten on eight hosts, a copier aborted with "a packet came from another worker too late".

**Found by:** a tester of timekeeping, on 0.15.0.

**Cause:** a packet was booked for a copier, and had since given a guest of that host an event. A third host skipped to that event and said so. The horizon then raised the booked copier to the skip, believed the guest's old promise, and so counted the longer chain from the copier.

**Fix:** a skip raises no promise. It gives a horizon of its own, by the shortest chain from any worker, and the later of the two horizons counts. A worker now checks each packet against the horizon that it had, and not only against its clock.

**Test:** `Pacer.ThatHearsOfASkipBeforeThePromisesBehindItGoesByTheShortestChain`.

**Cost:** after a skip, the first round may be shorter.
