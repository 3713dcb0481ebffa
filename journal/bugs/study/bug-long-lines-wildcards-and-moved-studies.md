# A long line was several for a metric, a wildcard dropped groups, and a study held on to old paths

**How it showed.** A line of 4 MB counted as five, and gave a metric from its middle. `logs '*server'` left out the group `dbserver` if there was also a guest `webserver`. A study on a cluster
could not be resumed once its key file had another name, and a run of a moved one could not be collected.

**Found by:** a tester of the results (model-run).

**Cause.** Lines are cut at 1 MiB to bound memory, and metrics took each part for a line. A pattern gave guests or groups, never both. A run's own cluster file names the key, and its summary names that file,
by absolute paths.

**Fix.** Metrics read 16 MiB of a line, and skip the rest with a warning. A pattern with `*` or `?` gives both. A run's cluster file takes the study's key if its own is gone, and is looked for beside the run.

**Tests.** `test_a_long_line_is_one_line_for_a_metric`, `test_a_wildcard_takes_the_groups_beside_the_guests_that_it_matches` and `test_a_study_goes_on_with_a_key_that_was_renamed_and_is_collected_once_moved`.

**Cost.** Up to 16 MiB of memory for each stream that prints no newline.

**Tries at breaking:** by a tester of the fix, model-run. In results from before 0.4.0, whose groups are guessed from the guests' names, `db?` now took `db10` too. There a pattern again gives groups only if it matches no guest:
`SavedRun.AWildcardTakesNoLongerNamesFromResultsThatNameNoGroups`.
