# A sum of large whole numbers was rounded

**Showed as:** two times in nanoseconds that add up to 100 gave 0, and `at_most: 50` passed.

**Found by:** a tester of faults, checks and studies, and a tester of the tools (model-run).

**Cause:** sums were taken in doubles.

**Fix:** whole numbers are added in 128 bits. Any other sum or mean above 2^53 gets a warning.

**Test:** `test_a_sum_of_whole_numbers_is_exact` and `test_a_sum_that_must_be_rounded_says_so`.

**Failed tries and cost:** none.
