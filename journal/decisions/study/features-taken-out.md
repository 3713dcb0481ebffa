# The features that were taken out of 0.16.0

## Problem
The work that followed 0.15.0 had three parts: speed, fixes, and many features. CI refused it twice, and testers had meanwhile found bugs in 0.15.0 that lose data or change a result.
So 0.16.0 became a release with no features. Each feature would have been more to test against hosts' faults, and a promise to keep in every later release.

## Options

| Option | Judgement |
| --- | --- |
| Hide the commands and keys | The code would still have to be built, tested and kept right, and its fields would be in the saved formats for good. |
| Start again from 0.15.0, and pick the speed work and the fixes | The work exists only as one commit of 1,488 files, so there was nothing to pick. |
| Keep that commit, and remove the features by new commits | Chosen. Most of the features' files had no other change, and went back to 0.15.0's text. |

## What went out
**Commit 299ab9cb has all of it,** with its tests and pages. To bring a feature back, revert its part of the commits below, which are named by their subjects.

| Feature | Its entry | Its code in 299ab9cb |
| --- | --- | --- |
| `replay`, `at` and `explain` | [explaining-a-failure](explaining-a-failure.md) | `src/replay`, `cli/replay_commands`, `study/explainer` |
| `shrink`'s nearby runs, its `--jobs`, and its study for CI | the same | `study/nearby_runs` |
| `--from` with another `core_at`, `--strace` or `trace` | the same | `warm_up.cpp`, `CoreDumps::foresee` |
| Events in `logs`, and `--no-events` | | `records/analysis/event_lines` |
| A failed run's timeline, and the faults that a study's failed runs share | | `report/timeline`, `report/shared_faults` |
| `judge`, and the notes of processes in runs without checks | [figures-from-a-study](figures-from-a-study.md) | `cli/judge_command`, `scenario/judgement` |
| Metrics from a `file`, a `command` or a span, `p999`, and `trace --format metrics` | the same | `records/analysis/gauge`, `metrics_of_files` |
| Means, intervals, `groups.csv`, charts over time, and `examples/figures` | the same | `study/groups`, `report/metric_charts` |

These commits removed those:

- "Take out the new commands, kinds of metric and figures of studies"
- "Take the removed commands and flags out of the tests and the drill"
- "Take the removed commands, metrics and figures out of the manual"

| Feature | Its entry |
| --- | --- |
| `faults: auto`, `upon`, `reseed`, `chance`, `one_of`, `after` an event, new ranges, and `benchmarks/bugs` | [drawing-faults](../search/drawing-faults.md) |
| `cpu.stalls`, and lost updates between two cores | [stopping-threads](../search/stopping-threads.md) |
| Antithesis's test commands | [test-commands](../scenario/test-commands.md) |
| `cards` | [further-cards](../network/further-cards.md) |
| VMs' further file systems, `cpu.speed`, `cpu.profile`, `clock.drift` and short `disk.writeback` | [checkpoints-of-vms](../vm/checkpoints-of-vms.md) |

These commits removed those:

- "Take out the new keys of scenarios, and what guests needed for them"
- "Take out the tests, benchmarks and example of the keys that went"
- "Take the keys that went out of the manual, and mark their entries in the journal"

`explain` and `replay --reseed` need `reseed`, so bring that back first. The features' fields are no longer in version 12 of the formats, so they will need a later version.

## What stayed, though a user can notice it

- VMs have checkpoints, since the promise of recovery needs them. So `--save` no longer refuses a VM.
- An `antithesis` check may name a VM, which 0.15.0 refused. That needs no new key, and a store in a VM can then be judged by its assertions.
- `--from` accepts other arguments for a command that starts after the saved instant. A study's shared warm-ups use the same rule, and they are speed work.
- A study's plot joins no seeds with a line. That fix had come with the means, and was written again for the medians.

## What it costs
A shrunk failure is as fragile as in 0.15.0, and a new metric again needs a new run. Two cores again lose no update of `n = n + 1`, which [mended no reported wrong answer](../search/stopping-threads.md) and changed digests.
