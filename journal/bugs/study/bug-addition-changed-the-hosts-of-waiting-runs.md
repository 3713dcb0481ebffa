# An addition to a study changed the hosts of its waiting runs

**How it showed.** A study with `--hosts 2` was interrupted, and given one more seed without that flag. `resume` then ran the earlier seeds with one copy, and said
nothing. After an addition on a cluster that had since gone, `resume` ran none of them.

**Found by:** a tester of the command-line tools by reading, and shown by a review of the fixes to studies; both model-run.

**Cause.** `study.json` had one set of flags, and each command replaced it.

**Fix.** It keeps the hosts and flags of earlier commands, where they differ, with the runs that each asked for. `resume` takes one such batch after another, and
goes on with the next if one's hosts refuse. A waiting run that is named again takes the new flags, which is the way to move it to other hosts. The scenario's
path is still the last command's, so a project may move.

**Tests.** `test_waiting_runs_keep_their_hosts` and `test_an_addition_whose_hosts_are_gone`.

**Cost.** Batches do not run side by side.

**Tries at breaking:** by a tester of the results, model-run. None broke it. A study on two hosts with a shared warm-up was interrupted. An addition on one host, with other
`--cores` and `--strace`, named two of its waiting runs. After `resume`, each run had its own command's hosts and flags and verified, and the one compared had a lone run's digest and
`strace`. A refused addition after that changed no row.
