# `resume` began a run again on hosts that had never voted in it

**How it showed.** Of two hosts, host0 lost its disk. `resume` into a new folder rightly said `no majority`. Tried again while host1 was rebooting, it ran from time 0 under
the same id, and when host1 came back it lost the only copy of what had been saved. With three hosts and a partition, two coordinators completed one run.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** If no host has a ledger, `resume` takes it that the first coordinator died before its first commit, and needs only a quorum of the first hosts. But any
host could fill those seats: a wiped or a new one, once an earlier command had left it the setup.

**Fix.** The hosts that `run` begins with keep a file, `founder`, with their number. Only those disks fill the first seats in a `resume`.

**Test.** `test_hosts_that_were_not_there_at_the_start_do_not_begin_a_run_again`.

**Tries at breaking:** other tests broke it at once, on a loaded machine. The sweep of half-fetched files at the first promise took `founder.partial`, so the host never stored its setup. That failure was
thrown only once, perhaps in an epoch that was over, and the host then voted without a setup. The sweep now leaves the files at the top alone, and the failure lasts until the next join:
`test_a_host_that_is_slow_to_store_the_runs_first_files_keeps_them`.

A tester of the fix (model-run) then damaged the votes of the three hosts, of five, that had no logs. They still had `founder`, so `resume` ran from time 0 on them, and the
run had two histories. A host now removes the file with its first ledger: `test_nor_do_first_hosts_that_have_lost_their_votes_and_have_no_logs`.
`test_a_run_without_a_first_ledger_is_resumed_by_a_quorum` had stood for an early stop by deleting a finished run's votes and logs, which is this very bug. It now stops the hosts in their first commit.
A second tester (model-run) judged that change sound: the old test demanded a second history, and the new one asserts the same of a real early stop.

The same tester stopped all hosts at each write of a run's start. Between the first spare `ledger` and its `vote`, the spare passed for a lost vote, and `resume` refused a sound run
that had recorded anything. A founder's spare no longer counts: `test_a_run_that_is_stopped_between_its_first_spare_ledger_and_its_vote_is_resumed`. Before any host has
stored `setup` there is nothing to resume from, as ever. Of 341 kills, interrupts and power cuts at random instants of a start, 42 came that early, and two needed
`--as-new-run`, which the refusal now says. The others resumed to the right digest.

**Cost.** One more small sync while the workers start, and one with the first commit. If `run` dies before a quorum of a cluster has heard of it, going on needs `--as-new-run`.
