# A small guest's mapped files took more of its host than half its memory

**Showed as:** a guest with 24 MiB that mapped 200 MiB took 35 MB more of its host, where 0.8.0 had promised 12.6.

**Found by:** a tester of the operator's tools.

**Cause:** the cache had been given a floor of 64 MiB, for the speed of a small LMDB store, and the tests' limits had been raised to match.

**Fix:** the floor is 8 MiB again, which one instruction or copy may need.

**Test:** `files/test_files_in_host_memory.py` has its first limits, of 9 and 17 MiB.

**Failed tries and cost:** a guest with under 128 MiB reads a large mapping in more often. That costs wall time only, and was not measured.
