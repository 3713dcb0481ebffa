# An empty match hid a line's later numbers

**Showed as:** `lost=0 lost= lost=7` passed `at_most: 0` under the pattern `lost=([0-9]*)`.

**Found by:** a tester of clients and connectors (model-run).

**Cause:** the search for later matches stopped at an empty group, so that it could not loop.

**Fix:** it goes on, and steps over a match only if the whole of that is empty.

**Test:** `test_an_empty_match_does_not_hide_those_after_it`.

**Cost:** none.
