# A count hid a second match in a line

**Showed as:** two threads printed "elected" into one line, and `at_most: 1` passed.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** later matches were read only for metrics with a number.

**Fix:** they are counted apart, and make the check inconclusive if they would break its bound. The metric itself is unchanged, since "panic: panic" is one event.

**Tests:** `test_a_count_hides_no_later_match_in_a_line`.

**Cost:** a pattern that matches twice in one event's line may need `^.*`.
