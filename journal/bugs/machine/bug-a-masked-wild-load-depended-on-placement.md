# Whether a masked wild load faulted depended on placement

**Showed as:** `vpermd` from a wild address with an empty mask faulted only if the worker had nothing there. Some compares faulted where a CPU does not.

**Found by:** a tester of guests (model-run).

**Cause:** the fence took every mask to suppress faults, and counted its bits past an operand's last element.

**Fix:** it goes by the instruction's class of exceptions, and by the elements that it has.

**Test:** `test_a_masked_load_from_the_workers_data_faults_as_it_would_from_nothing`.

**Failed tries and cost:** none.
