# Signals sent a client away unseen

**Showed as:** a client left with 0 before its wrong read, and counted as finished. The signal was a `SIGCONT` that it caught, came through `F_SETOWN`, or came from a second `run` process or a `ready` command in a VM.

**Found by:** a tester of clients and connectors (model-run).

**Cause:** `SIGCONT` never counted, only `kill` and its like were watched, and a VM only suspected its `exec` commands.

**Fix:** `SIGCONT` counts unless it is dropped. A file's signal comes from whoever set its owner. A VM's kernel tells of each signal between families, so nothing is suspected any more, and a sound client beside an `exec` now passes there.

**Test:** `test_a_client_that_another_process_has_sent_away_is_not_heard`, `test_a_signal_through_a_files_owner_comes_from_whoever_set_that`, and the life "leaves when it is continued".

**Cost:** none found.
