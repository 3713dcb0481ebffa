# A metric read a number that a signal had cut short

**How it showed.** A program had printed `v=5` of `v=500` when its `stop` time came, an event signalled it, or it
crashed. The metric was 5, with no warning.

**Cause.** A guest's last line counted as whole if none of its processes was running at the end, however they had ended.

**Fix.** A guest has finished only if none of its processes died of a signal, or exited as a shell does for one.

**Tests.** `test_a_metric_takes_no_number_that_a_signal_cut_short`.

**Still open.** A stump that another process of the same guest continues is read as part of that one's line, since
records do not say which process wrote what. `test_a_metric_joins_no_stump_to_another_processs_output` shows it.

**Cost.** A whole number with no newline is left out, with a warning, if another process of its guest was stopped.
