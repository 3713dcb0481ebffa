# A study's runs could start different programs of one name

**How it showed.** Runs were added to a study, or resumed, with another `PATH` or `HOME`, as from another Python
environment. `my-tool` and `~/my-tool` then meant another file, and its runs joined the table.

**Cause.** Inputs were compared by path, so a file at a new path was taken for a new input.

**Fix.** Loading notes which file each program's name and each `~/` path stood for, and a study refuses another.

**Tests.** `test_no_run_joins_a_study_in_which_a_name_meant_another_file`.

**Cost.** The same program at another path is refused too.

**Tries at breaking:** by a tester, model-run. An addition was refused when a link in `PATH` led elsewhere, when the name was a later process's, and
for a Shadow scenario. A run whose link was turned in mid-run was listed as failed. None broke it.
