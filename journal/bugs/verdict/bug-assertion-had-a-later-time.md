# An assertion was dated by a later report

**Showed as:** an `Always` that was false at 1 s was said to be false at 8 s, if no newline parted the reports.

**Found by:** a tester of verdicts (model-run).

**Cause:** an open line had the time of its last piece.

**Fix:** a report ends as soon as it is a whole JSON object.

**Test:** `test_a_report_without_a_newline_keeps_its_time`.

**Failed tries and cost:** none.
