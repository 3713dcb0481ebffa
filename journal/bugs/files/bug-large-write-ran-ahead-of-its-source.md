# A large write took effect before the disk had read its source

**Showed as:** a `write` of 48 MB from a cold mapping, in a guest of 64 MiB, gave the file its whole length after half of the reads.

**Found by:** an earlier comparison with a VM (model-run).

**Cause:** the source was read beforehand, and no more than half of the cache can be.

**Fix:** such a write goes piece by piece, as one to a socket does, and the special case is gone. What its pieces leave to wait for stays with the call, so that an AIO request on the same open file cannot take it.

**Test:** `files/test_cold_sources.py`, `test_a_write_larger_than_the_cache_waits_for_its_last_page`.

**Failed tries and cost:** none.
