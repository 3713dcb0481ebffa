# A link's use in a run's last interval is too low

**Showed as:** a peak use of 19% for a link that was full throughout a run of 20 ms.

**Found by:** a tester of a lab's experiments (model-run).

**Cause:** the report divides each sample by a whole 100 ms.

**Fix:** none yet.

**Test:** `test_the_use_of_a_link_in_a_run_that_ends_amid_an_interval` is expected to fail.

**Failed tries and cost:** dividing by the time until the end was weighed, and not built. By the code, the sample also has packets that were in flight then and reached the port later, so a quiet link behind a long path could seem full.
The samples would have to be cut at the end.
