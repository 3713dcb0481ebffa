# Added runs dropped the columns of earlier ones

**Showed as:** a varied key changed the metrics' names, and the earlier runs' figures left the table.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** `Study::join` kept only the later command's metrics and checkers' folders.

**Fix:** it keeps both commands'.

**Tests:** `test_added_runs_keep_the_columns_of_earlier_ones`.

**Cost:** none.
