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

**Tries at breaking:** by a review of the fix, model-run, with twelve scripts on both kinds of guest. Three things broke it.

- A VM's line was not broken off at a kill. That half of the change was never committed, so four cases of tests/e2e/test_broken_lines.py failed.
- In a process guest, `kill $!; echo` ended the line before the victim had the core to die on. A write now first looks at whether the
  line's writer is doomed: `test_a_line_is_broken_off_as_soon_as_its_writer_is_doomed`.
- A VM broke a line off only at the next write, so a stump that nothing followed was read as whole. It now does so as the dying
  process closes the stream: the case `true` of `test_a_metric_joins_no_stump`.

A VM's program that is sent a signal which dumps core is alive until it runs, so what others printed before that still joined its line. Threads,
`/dev/stdout` and empty writes changed nothing. With kills in a pause and on the last nanosecond, digests and logs were the same on one and two
hosts and after a crash, and the outside checker passed.

A VM now also counts a writer as doomed if such a signal waits for it, and is not blocked, handled or traced: `test_so_it_is_if_the_signal_dumps_core`.
