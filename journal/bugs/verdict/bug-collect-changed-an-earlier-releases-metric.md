# `collect` changed a metric that an earlier release had saved

**How it showed.** A guest's output ended in a number with no newline. 0.3.0 took it. `collect` replaced the figure by null.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `collect` takes the metrics again, and the rules for unfinished lines have changed since.

**Fix.** Where there is no `records/metrics.json`, and the segments are from before 0.4.0, the summary has the only copy, and its numbers stay. A warning gives each figure that today's rules would change.

**Tests.** `test_collect_keeps_a_figure_that_an_earlier_release_took`, on a folder that 0.3.0 made.

**Cost.** A figure that 0.3.0 took from a stump stays too. `collect` into a new folder gives today's.

**Tries at breaking:** by a tester of the results, model-run, on folders that a build of 0.3.0 made. Figures from an unfinished line, from a line joined across a kill and from
beside `1,250` all stayed, through a second `collect`, `resume`, the loss of `records/` and a study's `report`. Both releases then verified the folder. A run that 0.3.0
interrupted, this release collected and 0.3.0 resumed was whole.

One try broke it, and has been mended: [a lost `metrics.json`](bug-lost-metrics-file-passed-verify.md).

`logs` prints a folder of 0.3.0 differently from 0.3.0, and rightly. 0.3.0 put a last line with no newline after all others, out of the order of time, and joined a line
across a kill (`k=12k=12`). The records are the same.
