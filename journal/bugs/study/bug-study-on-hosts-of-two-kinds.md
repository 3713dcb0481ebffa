# One study's runs could be on hosts that give different results

**How it showed.** A study took runs from three agents, and then more from three with another libZydis, into one table. On a
mixed cluster each run could likewise be dealt hosts of either kind.

**Cause.** Only each run was held to one set of traits.

**Fix.** A study leaves out hosts that differ from most of its cluster. `inputs.json` keeps the traits of its first run, and a
run with others is refused.

**Tests.** `test_a_study_leaves_out_hosts_that_could_give_other_results`, and
`test_no_run_joins_a_study_from_hosts_that_could_give_other_results`.

**Cost.** If most hosts are of another kind by the time that a study goes on, the cluster file must list only the first kind.

**Tries at breaking:** by a tester of the fix, model-run. A study went on from this machine to agents with another libZydis, and
the other way: both were refused. One of five agents came back with another libZydis in mid-study, and all twelve runs completed.
With three of six hosts changed, the kind that is listed first counts as most, so the next run was refused. That is the cost
above.
