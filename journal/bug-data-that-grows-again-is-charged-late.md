# A loop whose data grows again can be charged late

**This is open.**

**How it showed.** One loop made a million dependent look-ups in each of 512 MiB, 16 KiB, 256 MiB and 1 MiB, in turn. Each time that it
came back to 512 MiB, its first 100,000 cost 0.4 ms and not 17. That is the same on every run, and in 0.4.0.

**Found by:** a tester of [the fix for new data](bug-cache-model-misprices-new-and-scattered-data.md) (model-run).

**Cause.** Not found. A loop that only alternates between 1 MiB and 512 MiB is charged in time, so the earlier sizes matter.

**Test.** `tests/e2e/test_growing_data.py` is an expected failure.

**Failed tries.** No mend was tried.
