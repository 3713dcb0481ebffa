# A second number in a line was dropped in silence

**Showed as:** two `curl` commands printed `{"lost":0}{"lost":5}`, and `at_most: 0` passed. So did a progress line with carriage returns.

**Found by:** a tester of verdicts (model-run).

**Cause:** a metric takes a line's first match.

**Fix:** the figure is as before, but the check also holds the figure with the later matches to its bounds.

**Test:** `test_a_later_number_in_a_line_is_held_to_the_bounds`.

**Failed tries and cost:** taking every match into the figure was not built, since it would change what saved runs and documented scenarios give.
