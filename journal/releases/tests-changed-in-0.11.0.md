# Tests changed in 0.11.0

A test that is itself wrong may only be replaced by one as strict. A model that did not write the changes judged each test that changed since 0.10.0 against its form there.
In 76 files, 53 tests changed, of which 9 were renamed or removed. Verdicts come from reading, unless a row gives a result.

## Looser, and made strict again

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `test_tcp_on_short_paths`, half a microsecond | The sender in `flow.cpp` asks for no timer slack, so that both kinds of guest begin at one place in a tick. The expected failure then passed. | The workload made it pass. With 0.10.0's sender, the three latencies give 1.27, 1.27 and 0.86 of Linux's time, where 0.9 to 1.1 is demanded. The first form is back, as an expected failure: that bug is still open. |
| `schedule_test`, a host that knows better | A measured coordinator that has saved nothing now makes way. | The rule is sound, but the test took either verdict, and never ran the successor. The disks now decide which is right, and the successor must end the run unless its files are gone. |
| `Commands.AnyMixWithFaultsEndsAndLosesNothing` | It was dropped for the storm. | After overlapping faults, the storm lets a detached run give up, and does not hold `attach` to what was saved. The script is back, unchanged, and passes its 20 seeds. |

## As strict, or stricter

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `Members.ARunIsResumedAfterAStormInWhichTheyChanged` | It was dropped for the storm. | As strict: the storm has its faults, and must complete unless a disk lost data. The script still passes its 30 seeds. |
| `Storms.ASeedRepeatsTurnForTurn` | It moved to the storm. | Stricter: 20 seeds for 15, with more kinds of fault. |
| `old_disks_test`, two tests | A restarted host breaks no tie. | As strict. One makes its fork by `resume`, with the same assertions. The other forbids any election, where it forbade saving, though chance now decides whether its run is measured. It passes 20 seeds. |
| `layout_test`, powers of two | The vDSO moved, and was left out. | Narrower by itself, but replaced: `wild_loads.c` tries each power of two in real guests. Under `measured`, which that test omits, 4 such loads do not fault, against 20 in 0.10.0. |
| `only_its_own.c` | It demanded two refusals where Linux has none. | As strict: it tries more reserved places, and a move must take nothing from a neighbour. |
| `test_splits_and_joins`, spares | The balancer may rightly move guests on a crowded machine. | As strict: the exact placement is demanded in mid-run, and an idle spare must stay idle to the end. |
| `test_failed_syncs` and `test_warm_ups`, three tests | A study no longer defers syncs. | As strict. The fault now lasts, but the test also passes with the first form's single failure. |
| `test_files_in_host_memory`, two tests | The cache is small again. | Stricter: they are their first forms. |
| `agent_counts_test` | The first bound is back, with equal cores in one case. | Stricter: all hosts but one, for three quarters. |
| `test_profile`, two tests | The first bounds are back, and the oracle leaves out a clock read. | Stricter for the light function and the hog. The heavy one's 8% of itself is a little more than 4% of the whole. |
| `test_vm_network_tools`, netem | Routers had healed headers. | Stricter: an exact count, and over 20 refusals with batches, though of 20 MB for 3. |
| `test_recovery` and `test_last_copies`, four tests | Their unrepeatable guest read the worker's data, which now faults. Its host gives it a dirty page instead. | The same assertions. |
| `hop_model.py`, `test_packets_hop_by_hop`, `test_link_figures` | A drop after the end is `in_flight`, and links count a packet as it leaves. | Stricter: still exact, and each link's bytes are compared too. |
| `meaning_test`, background traffic | A change takes a link's latency. | As strict: exact. |
| `test_missed_events`, `test_drawn_outcomes` | An empty pick voids its event. | As strict, and stricter. |
| `saving_test`, a refused host | It must stay out until it is added. | Stricter. |
| `test_copies_of_live_runs` | Missing output gives status 1. | Stricter. |
| `test_folders_in_use`, `test_old_tables` | Sums are decimal. | As strict: thirds show the rounding, and the old figure is written in. |
| `takeovers_test`, `test_partial_results`, `guests_test`, `compose_files_test`, `test_vm_computing`, `test_wild_stores` | More cases or assertions. | Stricter. |
| The other expected failures that now pass; `test_known_issues` | Their bugs were mended. | Stricter. None lost a case or an assertion. |
| `test_hidden_work`, a brief lock | A new program. | Stricter: the same bound, and it must fail. |
| `canvass_test`, `copies_schedule_test`, `port_test`, `format_test`, `story.cpp`, the checker's `tapes.py`, and the schedules' helpers | New fields, a right checksum, segments 9 and the storm's hooks. | The same assertions. No released sample changed. |

## A new test that was narrowed

The storm at first let any two hosts swap addresses, and now does so only within a rack, since an empty disk is known only by its address.
With that undone, and only swaps, moves, drains and resumes in racks, 3 of 900 seeds failed. In two, a wiped host and one of another rack had swapped addresses, and both copies then lay in one rack.
In the third, a detached run stood still after its coordinator came back at a drained host's address. None was tried on real agents, or mended.
