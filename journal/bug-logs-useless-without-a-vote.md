# Sound logs could not be collected without a vote

**How it showed.** With `vote` removed on every host, `collect` gathered nothing. With it removed or damaged on the two hosts
that had finished a run, `collect` took the old vote of a third that had been left out, called the run interrupted, and exited
with 0. A host that could not read its vote was not asked for its logs, though it had the last copies.

**Cause.** The ledger was only in the vote. And `collect` read logs only from hosts that had given one.

**Fix.** Each save leaves a spare copy, `ledger`. It has no say in elections, and is read only when the vote has no ledger. It
is written before the vote, whose sync of the folder covers its name, so a power loss leaves it current or unreadable.
`collect` reads logs from every host that answers.

**Not taken.** Working a ledger out from the logs. They do not say what was abandoned, where an epoch took over, or how the run
ended, so it could show records that were never saved.

**Tests.** In tests/e2e/test_saved_copies.py: `logs_outlive_the_manifests_and_the_votes`, `an_older_vote_does_not_hide` and
`collect_reads_the_logs_of_a_host`.

**Cost.** One more small write, without a sync, at each commit. What earlier releases left has no spare copy.

**Tries at breaking it.** Twelve mixes of lost votes with rolled-back folders or spares, on three hosts. The run's own folder
never lost anything. A fresh one got the whole run, or an error where both copies of a log were gone. Where every vote was
lost and every spare rolled back, it got the earlier part as an interrupted run, since nothing else knew of more.

**Still open.** `test_logs_outlive_every_vote_and_its_spare`.
