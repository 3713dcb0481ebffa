# Commands that were cut short left false states

All were found by testers or by reading (model-run). Each command had put off writing, or kept, something that was no longer true.

| Showed as | Cause | Fix |
| --- | --- | --- |
| After a `SIGHUP` at the start, `run` and `resume` each refused the folder. | Local agents store the setup while the first summary is being written. | With no summary and no ledger, it is a false start, which `run` clears. Writing the summary first would cost every run two syncs. |
| A `resume` onto a full disk stayed `running`. | The summary was written before the room for the last one was reserved, and a failure to reserve was ignored. | The room comes first, or the command fails. An exception that passes the coordinator is written to the summary too. |
| `collect` called a live run `failed`. | It kept the failure of a `resume` that had found no majority. | A failure is dropped if the run is left to its hosts, is at work on a quorum, or has a later epoch. |
| A failed sync of a parent folder gave status 2 after a completed run. | Locking the folder again, for checks or a saved state, called every failure bad input. | Only the first lock does. |
| An interrupted `collect` left `files.next`. | The signal ended it at once. | While files lie aside, a first signal waits until they are removed. |
| `status` gave a finished run's last slowdown: 9.69 against 0.74. | It read the last lines of progress. | A run that has concluded has its summary's time, slowdown, packets and saved point. |
| A host that was down when its study gave a run up exited with 1 at `SIGTERM`. | The others could not say why they had been released. | Their file `released` says so, and a host that leaves asks them. |

`collect` also knew its own earlier warnings by their text, and a study read blamed hosts from a run's log. The summary now lists the warnings that are `rechecked`, and a refused run leaves its study a file.

**Tests:** `results/test_commands_cut_short.py`, `ResultsDisk.AResumeThatFindsItFullLeavesNoSummaryThatSaysRunning`, `Hints.CollectDoesNotKeepTheFailureOfAResumeThatTheRunHasOutlived` and `test_a_run_that_was_set_aside_keeps_no_agent_from_leaving`.

**Still open, by reading:** a run with `--from` gives its local agents the state's logs before they have a vote. A hangup in that moment leaves logs without a vote, which look like a real run's last copies, so `run` still refuses the folder.
Nothing is lost, and the folder may be removed. Taking logs with several hard links for lent ones was weighed, and dropped since a backup has those too.
