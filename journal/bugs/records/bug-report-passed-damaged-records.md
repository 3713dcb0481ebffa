# `report` succeeded on damaged records

**Showed as:** status 0 and no warning, with a tape overwritten.

**Found by:** a tester of the manual (model-run).

**Cause:** only the page told of the audit.

**Fix:** it still writes the page, and then fails with the damage.

**Test:** `test_a_report_of_damaged_records_fails`.

**Failed tries and cost:** none.
