# `verify` failed sound runs that had not ended

**How it showed.** It failed an interrupted run that uses `last_printed`, and a run that was just starting.

**Cause.** Packets are recorded ahead of the output that is shown, and were judged by picks made without that output. A
starting run has no manifest or summary yet.

**Fix.** Fates that a pick past the shown output could explain are not judged. While a command holds the folder, the
summary is not compared, and a folder with no manifest is said to be starting.

**Tests.** `test_verify_judges_no_packet_by_a_pick_that_is_not_saved_yet` and
`test_verify_passes_a_run_that_is_starting`.

**Cost.** Until the run ends, losses at guests that may still be picked are not checked.

**Tries at breaking it.** `verify` was run about 700 times on two live runs, from the moment that their folders
appeared, with 400 kills or pauses by `last_printed` in each. It never failed.
