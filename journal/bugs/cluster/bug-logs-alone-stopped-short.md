# Without votes, `collect` stopped short of what was saved

**How it showed.** With every `vote` and spare `ledger` gone, `collect` goes by the [ledgers in the logs](bug-logs-useless-without-a-vote.md). It gave 0.8 or 0.9 s of 1 s if the host with the
guests was lost too, or after a power cut, and 1.5 to 1.7 s of a run that had ended at 2 s. It failed after a `resume --as-new-run` that had recorded nothing, and on logs from before 0.4.0.

**Found by:** reviews of that fix (model-run).

**Cause.** A ledger was announced as soon as it was in the votes. In a log it was synced and copied only with the records that followed it.

**Fix.** A host says where in its log it has put the ledger, and syncs it. The coordinator announces the commit once each such log is copied that far. The ledger that ends the logs is synced.
An epoch that has no logs yet cannot write to the old ones if it shares them with another run, so there each voter keeps the ledger in a log of its own, `EPOCH-start.log`.

Logs from before 0.4.0 do not say what was saved, but the run's `summary.json` does. In a run that repeats, `collect` reads those logs up to there, and fails unless it gets the summary's digest.

**Second fix,** for those logs. With a summary, a run with `cpu: measured` is read too: each epoch counts up to where the next began, and the digest shows whether that was right.
Without one, `collect` gathers all that is whole of a run that repeats, with the guests' files if it reached its end, and calls none of it saved. Epochs that disagree fail it.
The tests are the three named `old_logs` or `hold_no_ledger` in test_released_results.py.

**What no fix can do.** Take a run with `cpu: measured` whose coordinator died, once just before it committed a checkpoint and once just after. The logs are the same. In one case what led up to
that checkpoint is saved. In the other a `resume` on hosts that are now lost may have replaced it with other timings, and shown those. Only votes and the summary differ, so without them any
answer may be another history than the one that was shown. Nor do such logs say which of a guest's exits failed the run.
`test_old_logs_of_a_run_that_does_not_repeat_outlive_every_vote_and_the_summary` is expected to fail.

**Not taken.** A ledger after the end of each copy, which the next fetch would write over. A power cut in that fetch would lose it.

**Tests.** In test_saved_copies.py, `the_copy_of_a_log_alone`, `so_does_a_new_run` and `after_a_power_cut`. In test_released_results.py, `their_logs_outlive_every_vote`.

**Wrong guess.** That a round of checkpointing is over when its id is the ledger's. One that has no instant yet has the id of a checkpoint that was given up. The seeded schedules hung on it.

**Cost.** Up to two more syncs for each log and commit, beside the commit's last round. A clock that stands still gets one more commit.

**Tries at breaking:** A tester of the fix (model-run) stopped 123 runs on 3 to 5 hosts at random instants, many during a recovery or a `resume`. Each then lost what was not synced, every vote and spare, or
one host, in several mixes; or one host, with damage to every other copy. `collect` always gave all that had been announced. Four runs that 0.4.0 left on a cluster collected alike with and without votes.

A tester of the reading of old logs with `cpu: measured` (model-run) took the last epoch's logs away. An abandoned epoch then passed for the last. `collect` failed, but left that history's records
in the folder, and refused the right ones as a second history once the logs were back. Such a run is now gathered into `.trial` first, and reaches the folder only if it gives the summary's digest. That reads the logs
twice, and refuses a summary that lags behind what was saved. `test_old_logs_of_a_run_that_does_not_repeat_outlive_every_vote` has the case.
