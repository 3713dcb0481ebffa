# A study's run committed another version of a host's file

**How it showed.** Two runs side by side read different versions of a file within one commit. The later one failed, rightly, but its hosts had committed it. So `resume`
failed for good once the file was put right, and `collect` made the run `completed`, which put it in the table.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** A run checked its answers before a commit, but entered them only after it. `collect` did neither.

**Fix.** The coordinator enters them before it sends a ledger to any host. `collect` checks a study's run as `resume` does; into a folder outside the study, it still gathers it.

**Tests.** `test_a_run_that_loses_the_race_for_a_files_version_commits_nothing_of_its_own` and the one after it.

**Cost.** A commit that follows new answers waits for `inputs.json` to be synced. A proposal that never commits binds the study too.

**Tries at breaking:** by a tester of the fix, model-run. Runs of studies from 0.4.0 and 0.3.0 were collected and verified, and holding the study's lock for 14 host timeouts
cost no host. Two tries broke it, and have been mended. A damaged `inputs.json` kept `collect` from a finished run, which 0.4.0 gathered; now it does so only if the run has not ended:
`test_a_finished_run_is_collected_although_its_studys_inputs_are_damaged`. And a run wrote no progress while it waited for its turn:
`test_a_run_reports_progress_while_it_waits_for_its_turn_in_a_study`.
