# A study's run committed another version of a host's file

**How it showed.** Two runs side by side read different versions of a file within one commit. The later one failed, rightly, but its hosts had committed it. So `resume`
failed for good once the file was put right, and `collect` made the run `completed`, which put it in the table.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** A run checked its answers before a commit, but entered them only after it. `collect` did neither.

**Fix.** The coordinator enters them before it sends a ledger to any host. `collect` checks a study's run as `resume` does; into a folder outside the study, it still gathers it.

**Tests.** `test_a_run_that_loses_the_race_for_a_files_version_commits_nothing_of_its_own` and the one after it.

**Cost.** A commit that follows new answers waits for `inputs.json` to be synced. A proposal that never commits binds the study too.
