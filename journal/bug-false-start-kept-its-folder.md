# A run that was killed before its hosts knew it kept its folder

**How it showed.** `resume` said that no host has the run's data, and `run` that the folder already holds a run.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `records/`, `guests/` and the first summary are written before the hosts store the setup.

**Fix.** `run` takes a folder that has no tape, no output, no local agent's setup, and nothing in `records/` or `guests/` that a run would not
have made. `resume` says so.

**Wrong guess.** That the setup is stored by the time of `hosts.json`. The new test failed in 3 of 13 tries: workers start meanwhile, and only the first commit waits for it.

**Tests.** `test_a_run_that_is_killed_before_its_hosts_know_it_leaves_its_folder_to_the_next` and the one after it.

**Cost.** `run` also takes the folder of a cluster's run that has no tape yet but could have been resumed. A host of a cluster that had stored the setup keeps it, under an id that the folder no longer names.
