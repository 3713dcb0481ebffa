# Tests changed in 0.12.0

A test that is itself wrong may only be replaced by one as strict. A model that did not write the changes judged each test that changed since 0.11.0 against its form there.
In 59 files, 24 tests changed, of which 3 were renamed and none was removed. So did the storm, its audits, one test's model and the list of known issues. Verdicts come from reading, unless a row gives a result.
A star marks a fault test, or a comparison with Linux, that was changed after it had failed.

## Looser

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `test_tcp_on_short_paths`, a late reader* | One timeout among 21 transfers failed it, on 15 of 32 seeds. It now takes 301, and counts timeouts apart. | Stricter for the other transfers: 6% for 10%. **Still looser for timeouts:** nine more than Linux's pass, which is about 40% of the whole mean. It hides no bug today. In 2,400 transfers, each kind had 19 timeouts, and the whole means were 15.9 and 15.8 ms. |
| `audit.cpp`, a deposed coordinator* | Its successor may rightly have cut what it proposes, also beside old disks. | The excuse is sound. But the audit forgot that ledger, so the next of its epoch needed one copy, and not two. **It is strict again,** and passed the storm's seeds 0 to 1,499. |

## As strict, or stricter

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `audit.cpp`, a checkpoint after the end* | Its pieces may be pruned between their sync and the answer. | One more excuse, and a sound one: every piece that a ledger names is still checked. |
| The storm, waiting for saving* | It took a replay for a lost majority. | Stricter: its 10 s count from the last record, so it gives up on fewer runs. The three minutes stay. |
| The storm, the end of faults* | It called agents that were still starting on a slow disk. | As strict: only such seeds wait longer, and they fail after 10 s. |
| `schedule.cpp`, an agent's start* | A failing disk there crashed the test, where the program exits with 1. | As strict: any other error still fails it. |
| The storm, pauses and new addresses* | A second pause woke only some threads, and two machines could get one name. | The same assertions. |
| The storm, its faults | Addresses are swapped between racks again, and there are four more kinds of step. | Stricter. But each seed now tells another story, so only the scripted tests keep the seeds that failed. |
| `test_drawn_incasts`* | One seed's mean varies by 8% in either kind. | Stricter: 16 seeds within 10%, with no further allowance for chance. |
| `test_power_loss`, partly synced* | A commit saves a page that was zeroed in part, so the file now starts as a whole page. | As strict. The first form was wrong: a VM leaves `new` there, and `old` in the new form, as a process guest does. |
| `test_files`, an append after a truncation* | The same rule. | As strict: still exact, and a VM leaves `o+lost` in that file too. |
| `failing_syncs.py`* | The same rule. | As strict: the same draws and kills, and still exact to the byte. Its model follows ours, so only the comparisons with a VM judge the rule. |
| `test_coming_and_going`, `departures_test` and `additions_test`, three tests | `resume --cluster` calls only that file's hosts. | As strict: a plain `resume` meets the same assertions, and two demand a refusal by name first. What they did before now fails, which is an upgrade step. |
| `test_study_hosts`, two tests | Adding runs to an unfinished study gives status 1. | As strict: the last `resume` must still give 0. |
| `test_saved_states`, a disk's event | The state can now serve that run. | Stricter: it must, with the same result. |
| `test_wild_stores` | Intel's CPUs lack `clzero`. | As strict: each host tries what it has, of two more kinds of store. |
| `compose_files_test` | A limit on processes now has an effect. | As strict: another nested key must be named. |
| `test_drawn_outcomes`, `old_disks_test`, `test_runs_of_older_builds` | More cases or assertions. | Stricter. No released sample changed. |
| Seven expected failures that now pass; `test_known_issues` | Their bugs were mended. One other has a new reason. | Stricter. None lost a case or an assertion. |

## The manual

No sentence that states a listed promise was dropped. These fall short of one, and have no expected failure:

- **Racks.** An empty machine at a lost host's address counts as being in that host's rack, and an agent that moves to another rack keeps its old one. Both copies may then lie in one rack, with no warning. [The manual](../../docs/cluster.md) gives that as advice.
- **A VM's cache.** After a `kill`, the files of packages are read in no disk time, though the cache is promised to be cold. [The manual](../../docs/vm-guests.md) gives that as an exception.

This release was to add no features. A scenario's `container` takes five new keys, which carry Compose's: `ulimits`, `pids_limit`, `cap_drop`, `cap_add` and `stdin_open`.
The summary has two, `cause` and `cluster_file_is_hint`, and `status` now gives a study's verdict.
