# `Infinity` in an assertion's details failed its check

**Showed as:** "the assertions are unknown" for a sound run of a Python program.

**Found by:** a tester of verdicts (model-run).

**Cause:** Python's `json` writes `Infinity` and `NaN`, lone surrogates, and whole numbers of any size. Our parser refuses them all, and has no setting for that.

**Fix:** such tokens become strings before the report is parsed. One in the place of a `condition` is still malformed.

**Test:** `test_details_may_hold_whatever_python_writes`.

**Failed tries and cost:** none.
