# A metric read a number that a signal had cut short

**How it showed.** A program had printed `v=5` of `v=500` when its `stop` time came, an event signalled it, or it
crashed. The metric was 5, with no warning.

**Cause.** A guest's last line counted as whole if none of its processes was running at the end, however they had ended.

**Fix.** A guest has finished only if none of its processes died of a signal, or exited as a shell does for one.

That left a stump which another process of the guest went on with: `v=5`, then the shell's `echo`. Records did not say who
wrote what. Both kernels now remember which process left a line open. If it dies of a signal, an output record with no text
breaks the line off, for metrics, `logs` and `last_printed` alike. The guest's `stdout` has the same bytes as before.

**Tests.** `test_a_metric_takes_no_number_that_a_signal_cut_short`, `test_a_metric_joins_no_stump_to_another_processs_output`
and `test_a_line_whose_writer_died_stands_alone_in_the_log`.

**Rejected.** Breaking a line whenever any process dies would also catch a stump that `cat` passes on from a pipe. But it would
split sound lines, such as one that ends with the output of `yes | head -1`. What `cat` prints and ends is its own output.

**Cost.** A whole number with no newline is left out, with a warning, if another process of its guest was stopped.
