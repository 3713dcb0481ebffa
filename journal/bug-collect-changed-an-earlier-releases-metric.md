# `collect` changed a metric that an earlier release had saved

**How it showed.** A guest's output ended in a number with no newline. 0.3.0 took it. `collect` replaced the figure by null.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `collect` takes the metrics again, and the rules for unfinished lines have changed since.

**Fix.** Where there is no `records/metrics.json`, the summary has the only copy, and its numbers stay. A warning gives each figure that today's rules would change.

**Tests.** `test_collect_keeps_a_figure_that_an_earlier_release_took`, on a folder that is edited to look like one from 0.3.0.

**Cost.** A figure that 0.3.0 took from a stump stays too. `collect` into a new folder gives today's.
