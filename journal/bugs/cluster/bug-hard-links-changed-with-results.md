# `resume` and `collect` changed files that were hard links of results

**How it showed.** A copy made with `cp -al` grew when the original was resumed, and `collect` overwrote a file that was a
second name of a guest's output.

**Cause.** Output, tapes and `progress.jsonl` are extended and mended in place.

**Fix.** Just before a command first changes such a file, or a study's log, it replaces it with a synced copy if it has other
names. A file that needs no change is not copied, so Shadow's layout keeps its links; it is linked anew at the end anyway.

**Tests.** In tests/e2e/test_keeping_files.py: `collect_changes_no_file_that_is_a_hard_link`,
`resume_changes_no_result_in_a_copy` and `shadows_layout_follows_output`. The first two failed before the fix.

**Cost.** The time and room for one copy of each such file.

**Tries at breaking it.** A run that was interrupted or killed, and a study, were copied with `cp -al`, and both sides were
resumed, the run's in either order. Neither changed the other. A kill, `ENOSPC` or `EIO` at the sync of the first copy lost
nothing, and the next `resume` left no stray file. `cp -al` of a live run's `agents/` lost no record, but it moves the logs'
change times, so a host was left out as if its log had been changed; see [the backup of a live run](bug-backup-failed-a-live-host.md).
