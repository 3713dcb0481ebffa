# A lost `metrics.json` beside a wrong summary passed `verify`

**How it showed.** With `records/metrics.json` gone and a wrong figure in the summary, `verify` passed, and `collect` kept the figure with a warning.

**Found by:** a tester of [the fix for an earlier release's metric](bug-collect-changed-an-earlier-releases-metric.md), model-run.

**Cause.** A folder without the file was taken for one from 0.3.0, whose summary has the only copy.

**Fix.** The segments' version tells the two apart: 3 came with 0.4.0, as the file did, and no `collect` rewrites a segment. For such a run `verify` fails
without the file, and `collect` takes the figures again, dropping any that the scenario does not have. `run.json` now names the metrics, so a summary that has lost them too is noticed.

**Not taken.** A key of the summary, or the manifest's checksum, as the mark of a release. A later `collect` adds both to an old folder.

**Tests.** `test_collect_mends_a_wrong_figure_although_the_kept_ones_are_lost` and the two after it. The test for 0.3.0's figures used a new folder that it edited
into exactly this damage, so it now has one that 0.3.0 made.

**Cost.** In a folder from 0.4.0, the loss of the file and of all the summary's metrics together is found only by `collect`.

**Tries at breaking:** by a tester of the fix, model-run. None broke it. Runs from 0.4.0 and 0.3.0 verified before and after `collect`, with this release and with their own.
