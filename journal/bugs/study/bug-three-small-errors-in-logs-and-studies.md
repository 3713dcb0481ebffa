# Three small errors in `logs` and studies

**How it showed.** `logs --until` printed `lat=12` for a line that went on as `lat=12345`. `runs.csv` rounded a metric to 15 digits. With
`--vary vars.f=data,data.log`, one run's folder was the other's log, and the study wrote no table.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The search for the output's end stopped at the filter. The table had a fixed precision. Any value of plain characters was a folder's name.

**Fix.** The search goes past the filter, and `--follow` leaves out an open line at `--until`. A metric has as many digits as make it exact. A name
that ends as the study's own files do gets a hash; `study.json` says so, and earlier studies keep their names.

**Tests.** `test_a_log_that_stops_within_a_line`, `test_a_studys_table_has_every_digit` and `test_a_value_may_end_as`.
`Logs.JoinPiecesIntoLinesAndMergeByTime` had asked for the half line. The manual dates a line by its last piece, so it now asks for none.

**Cost.** `logs --until` reads on for as long as a line is open.

**Tries at breaking:** by a review of the fix, model-run. At first the search read all the output, so damage late in a tape barred `logs --until` from the sound start.
It now stops once no line is open: `test_the_start_of_a_log_is_read_before_later_damage`.
A tester of the results, model-run, broke it twice more: [damage still hid the sound start](../records/bug-damage-hid-the-start-of-a-log.md), and
[a mean showed its noise](bug-table-showed-the-noise-of-a-mean.md). On a sound run with kills and a resume, `--until` and `--from` together gave the whole log at 38 instants.
