# The smallest signal stack was too small

**Showed as:** under `cpu: measured` on a host with AVX-512, a handler on a stack of `_SC_MINSIGSTKSZ` killed its program.

**Found by:** a tester of guests (model-run).

**Cause:** `AT_MINSIGSTKSZ` left out AVX-512's registers, which the C library uses there.

**Fix:** it includes them on every host, since a guest must not learn its host's CPU from it.

**Test:** `machine/test_signal_frames.py`.

**Failed tries and cost:** none.
