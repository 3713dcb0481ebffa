# Decisions read the text of errors

**Showed as:** nothing yet. A change of wording would have kept `copies` at 2 after a log was spoilt, or made a full disk look like a dead worker.

**Found by:** a reviewer of the cluster's code (model-run).

**Cause:** those causes travelled only as text.

**Fix:** a spoilt log is a type of exception and of `Trouble`, and a worker that gives up says why by its exit status.

**Test:** the tests of spoilt logs, filling disks and changed files pass as before. None can fail without the fix.

**Failed tries and cost:** the wire is version 11. A study still reads its runs' `reason` in two places, and `collect` knows its own earlier findings by their first words: both have only `summary.json` to go by.
