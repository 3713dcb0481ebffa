# Tests changed in 0.14.0

A test that is itself wrong may only be replaced by one as strict. A model that did not write the changes judged each existing test that changed with [the new rule for hosts and racks](../decisions/cluster/a-host-is-its-disk.md),
and with what `collect`, `attach` and `resume` may claim. That covers `tests/schedules`, `tests/drill`, and the tests of clusters in `tests/e2e` and `tests/unit`. Verdicts come from reading, unless a row gives a result.
The tests of verdicts, disks, events and the network are not judged here. A star marks a fault test that was changed after it had failed.

## Looser

All but the last follow from the rule that an empty disk is a new host. None lets a wrong rack or a lost record pass.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `Racks.ADrainedAndWipedHostDoesNot…` | Nothing now tells a drained and wiped machine from any other empty one. | **Looser, as the promise is.** Where a host is late, that machine may now vote, which it could not in 0.13.0. It must have no rack. The case in which both are on time is exact, as before. |
| `Racks.TwoHostsThatAnswerLate…` | The wiped one has no sure rack. | **Looser in the wiped third of its seeds.** It also lets the host that was not wiped lose its rack, which happens if the empty disk answers first. That was seen on real agents too, with the warning. The other seeds are exact. |
| The storm, `is_bearable`* | A moved and wiped machine leaves a seat behind, which counts as lost. | **Looser:** the storm demands progress of fewer runs. The excuse is sound, since the run cannot know that the seat's disk is gone. It applies only to machines that have moved, and the run must still complete once the faults stop. |
| The storm, racks at hand | A host with no sure rack is no second rack. | Looser for those hosts, and stricter on the whole. Each voter's rack is now held against where its machine truly stands, and a run with an unsure voter must warn. |
| The storm, old snapshots | Its new check of racks met snapshots from before a wipe or a replacement. | Looser only than that new check. A host that goes back to an earlier disk may lose its rack, and a replaced machine is never given its forerunner's disk. The manual says that such a move is believed. |
| `Racks.ASpareThatIsInstalledAnew…`* | A lost packet made the spare rehearse, which is its job. | Slightly looser: the spare may have workers, but no log of its own. It is stricter too, since a crash must then give it one. That change has nothing to do with the rule. |

Two excuses in the storm's new check of racks are wider than they need be. After any exchange of addresses, any host may lose its rack for the rest of that seed. And no host need keep its rack unless the first ledger is of epoch 1.
The second excuses just the runs in which a real bug lay: [those that die before their first ledger](promise-checks.md#0140).

## As strict, or stricter

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The storm, a `resume` that completes* | Another history had ended already. | As strict. It is accepted only if the seed may fork and the disks hold an end, and the results are checked as the command returns. |
| The storm, `conclude`* | It went on resuming a run that had completed. | As strict: it still needs a command with complete results. |
| The storm's deeds | It carries, replaces and clones machines. | Stricter. But every seed is now another schedule, so a seed that failed on 0.13.0 shows nothing by passing. Their authors ran those seeds before this change. |
| `Schedule::pause`* | A second pause did not always thaw its machine. | As strict: the machine now does what the comment there always said. The test that failed runs 18 seeds for 6. |
| `Racks.AMemberIsLookedFor…`, deleted | It differed only by a machine id. | As strict: the first seed of `ADrainedAndWipedHostDoesNot…` has the same steps, and asserts the same table. |
| `Racks.AWipedMember…` | A wiped member has no rack until it is given one. | Stricter for the member: it checks the warning, and the copies against both racks that it might stand in. The half about a drained machine's id went with the id. |
| `Racks.AFileFromBeforeASwap…` | A file that disagrees is refused. | Stricter: the same table, and also the refusal, the warning and a `resume` that is the first to see the swap. |
| `Racks.ThatOfAnAddition…` | A file alone no longer moves a host. | As strict, for the new rule. |
| `Racks.AReplacementHasTheOne…`, `ADrainedDiskIsRemembered…` | No rack is inherited. | As strict: both assert the whole table. |
| `OldDisks.OneOfTwoBreaksTheTie…` | One restarted host of two is no longer enough. | Stricter: plain `resume` must be refused, and `--as-new-run` must save to the end. That run may fork, so the audit of one history no longer covers it. A new test has the cases that do go on. |
| `OldDisks.OneThatAResumeElects…` | Its `resume` would now be refused. | As strict: a folder as old as the snapshot brings the same fork about, and no assertion changed. |
| `OldDisks.OneFromWhenTheRunHadTwoHosts…` | | Stricter: three more commands must refuse. |
| `test_old_snapshots.py`, two expected failures | Both are mended. | Stricter: they must pass, and one checks the reason. |
| `test_every_host_may_be_replaced_without_a_recovery` | Hosts without a rack now get a warning beside hosts with one. | As strict: it allows one warning, which is true of two hosts in two racks. |
| `test_a_mistake_leaves_nothing_behind` | A member without a rack may now be given one. | As strict: it names one first, and the second is refused as before. |
| `test_a_run_that_was_set_aside_keeps_no_agent_from_leaving` | | Stricter: a host that was down must leave too. |
| `Additions.WaitUntilTheOldAddress…` | The refusal has more words. | As strict: the same cause must be named. |
| `canvass_test.cpp`, `Additions.PutADrainedHost…` | Flags became a state. | Only names changed. |
| The drill, `settle` | It names the rack of each wiped host that states none. | As strict: the listed racks must still be the true ones. Before that, a new disk may show only no rack or its true one, so only a replacement in another rack can show one inherited. |

## Changed by the model that judged

The drill got two more guests, five more events, a check, the step `swap` and three promises. Its earlier guests, events and limits are the same. With `other_rack` and `swap`, each seed draws other steps than in 0.13.0.
Its new check that an outage meets a packet counted only `link_down`, and failed on seed 52002, whose packets all got `no_route`. It now counts both, and holds on that same record. No second model has judged this.

## The last changes

A further model, which wrote none of them, read these.

| Change | Judgement |
| --- | --- |
| Seed 602306 of the storm failed with "`resume` completes a run that has no end". The run had ended, and a `resume --detach` had then died while taking it over again. The storm now accepts `completed` if the disks had the run's end before that `resume`. | As strict. Every `completed` still goes through the audit. |
| The test of a bookmark's failed sync landed its fault in 2 of 8 seeds, and needs 4. The first mend ran 32 seeds for the same 4. | **Looser,** so it was taken back. The test now has its 8 seeds and a run five times as long, and also asserts that the run fails exactly when the fault lands. It lands in 4. |
| Three cases of verdicts gained a `done` line or a `from`. Without those, each is inconclusive. | As strict under the new rule. |
| The drill counts `no_route` as a packet that met the failed router. | As strict for an outage. A run need no longer have a `link_down`. |

The tests that changed with disks, events, stalls and the network were judged as strict by the model that tried to break the disks. One new test of dense background traffic has a tolerance of 15%, which was chosen after measuring 11%.

Tests in `results/test_results_paths.py` held `run` at its opening of `.reserve`, to catch it just after its first summary. The reserve now comes before the summary, so they hung. They now hold it at the next call after the summary,
with the same assertions, and one more row holds it at the reserve.
