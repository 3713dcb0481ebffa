# Sound logs could not be collected without a vote

**How it showed.** With `vote` removed on every host, `collect` gathered nothing. With it removed or damaged on the two hosts
that had finished a run, `collect` took the old vote of a third that had been left out, called the run interrupted, and exited
with 0. A host that could not read its vote was not asked for its logs, though it had the last copies.

**Cause.** The ledger was only in the vote. And `collect` read logs only from hosts that had given one.

**Fix.** Each save leaves a spare copy, `ledger`. It has no say in elections, and is read only when the vote has no ledger. It
is written before the vote, whose sync of the folder covers its name, so a power loss leaves it current or unreadable.
`collect` reads logs from every host that answers.

With the spares gone too, `collect` still failed. So a host with guests also appends to its log each ledger that proves the run has
come further, before it answers that it has accepted it. A host without a vote offers the newest sound one in any log that it has. Such a ledger names its
run, since an adopted log holds those of a run that may have gone another way. The ledger that proves the end goes into every
copy of the last logs. At first only the original got it, and `test_every_log_is_on_two_hosts` found the two unequal.

**Not taken.** Working a ledger out from the logs. They do not say what was abandoned, where an epoch took over, or how the run
ended, so it could show records that were never saved.

**Tests.** In tests/e2e/test_saved_copies.py: `logs_outlive_the_manifests_and_the_votes`, `logs_outlive_every_vote_and_its_spare`,
`logs_alone_give_all`, `the_logs_of_a_finished_run`, `an_older_vote_does_not_hide` and
`collect_reads_the_logs_of_a_host`.

**Cost.** Two more small writes, without a sync, at each commit, and logs grow by a ledger for each. What earlier releases left has
neither.

**Tries at breaking it,** before logs held ledgers. Twelve mixes of lost votes with rolled-back folders or spares, on three hosts. The run's own folder
never lost anything. A fresh one got the whole run, or an error where both copies of a log were gone. Where every vote was
lost and every spare rolled back, it got the earlier part as an interrupted run, since nothing else knew of more.

**Tries at breaking:** by a review of the ledgers in logs, model-run, with every `vote` and `ledger` removed on one to three hosts. After a kill or
Ctrl-C nothing was lost. Two things broke it.

- A new epoch cuts the old logs back to what is committed, which took their last ledgers. After a `resume` that had recorded nothing yet, `collect` found
  0.6 s of 1 s, or on one host nothing. Until an epoch has logs of its own, every copy of the old ones now ends with its ledger:
  `test_a_resume_that_has_recorded_nothing`.
- A log with a second name got no ledger, not even the one for the end. It is now copied first: `PutsTheLedgersOfALinkedLogIntoItsOwnCopy`.

A second review killed a coordinator after a backup by hard links, killed its `resume`, resumed again and removed every `vote` and `ledger`. `collect` gave the whole
run, and the backup had not changed. The gaps that were left are [closed since](bug-logs-alone-stopped-short.md).
