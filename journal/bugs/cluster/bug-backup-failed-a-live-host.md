# A backup by hard links failed a live run's host, and then changed

**How it showed.** After `cp -al` of a data folder, its host was left out: its log "was removed or changed". And logs in the backup
could grow with the originals.

**Cause.** A new name moves a file's change time, which was taken for a write. Logs and their copies are extended in place.

**Fix.** If the live log's stamp has moved but not its inode or size, it is read against its checksum. Any log with a second name is
replaced by a copy before it grows. An unpacked file of the scenario is judged by its contents, mode and time, and no longer also by
whether its count of names has changed, which missed a name that came and went between two looks.

**Tests.** `test_a_backup_by_hard_links_neither_disturbs_a_live_run_nor_follows_it`, and `BundleWatchTest`. Its test of a change through
a second name had replaced that name and left the file alone, so it had passed on the very mistake. It now writes in place.

**Cost.** Each backup costs a copy and a reading of each growing log, in time and room. A write that is under way as the link is made
still reaches the backup.

**Tries at breaking:** by a review of the fix, model-run. `cp -al` of a whole results folder, again and again throughout a run on three hosts with a
checkpoint every 200 ms, caused no recovery, and the run verified. It could keep [ledgers out of the logs](bug-logs-useless-without-a-vote.md).
