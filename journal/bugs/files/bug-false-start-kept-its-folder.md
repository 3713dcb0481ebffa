# A run that was killed before its hosts knew it kept its folder

**How it showed.** `resume` said that no host has the run's data, and `run` that the folder already holds a run.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `records/`, `guests/` and the first summary are written before the hosts store the setup.

**Fix.** `run` takes a folder that has no tape, no output and nothing that its run would not have made, if no host has the run's setup or any sign of a commit.
`resume` says so.

**Wrong guess.** That the setup is stored by the time of `hosts.json`. The new test failed in 3 of 13 tries: workers start meanwhile, and only the first commit waits for it.

**Tests.** `test_a_run_that_is_killed_before_its_hosts_know_it_leaves_its_folder_to_the_next` and the one after it.

**Cost.** A cluster's hosts are asked first. The folder stays refused if one of them does not answer, or once it has `hosts.json`: that no host knows the run may then
mean that the cluster file lists other hosts, or that their disks are not mounted.

**Tries at breaking:** by a tester of the fix, model-run. Its first form, which was never released, judged by the folder and by names alone, and deleted too much:
- the folder of a cluster's run whose hosts had saved all of it, and that of a `collect` that had just begun, with the only note of the run's id;
- local agents' logs and votes, if the setup and the folder's records were lost;
- a user's `records/run.json.mine`, anything in `agents/`, and a folder that had only a user's `records/run.json` and an empty `guests/`.

All are refused now: `test_a_false_starts_folder_is_refused_if_it_has_a_file_of_the_users` and the five after it. A coordinator that is only held up keeps its lock, so
its folder was never taken.

A second tester (model-run) killed 28 runs at different moments of their start, on local agents and on a cluster. `run` took a folder just when a copy of it could not be resumed. Of files
that were added to a false start, it removed only empty folders, a `progress.jsonl` or `usage.json`, and one inside a local agent's folder for that run.
