# A metric skipped lines with an empty group or a CRLF

**Showed as:** `lost=` was left out in silence, and `^ERROR$` counted 0 in output that ended its lines with CRLF. Both checks passed.

**Found by:** a tester of faults, checks and studies, and a tester of the tools (model-run).

**Cause:** an empty group counted as no match, and the CR as part of the line.

**Fix:** an empty group is not a number. A line is tried without its CR first, by metrics and by events' patterns.

**Test:** `test_a_line_that_gives_no_sure_number_fails_the_check` and `test_a_line_may_end_in_crlf`.

**Failed tries and cost:** none failed. A pattern whose group may be empty on other lines, such as `([0-9]*)`, now gives null.
