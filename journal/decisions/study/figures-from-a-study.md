# Figures from a study

**`judge`, the new kinds of metric, and studies' intervals and charts were [taken out](features-taken-out.md) before 0.16.0.** Commit 299ab9cb has the code.

## Problem
A storage study took all its latency figures outside simclock. A metric could read only the whole of the output, could not be added after the run, and had no interval.

## A metric's command
Checks are made by the coordinator, which may be a host, and must run no command of the user's. So a command's metric is `null` and pending in the summary, as a check's command already was, and the command line settles it.
A check of such a metric carries its bounds in the summary, since the command line has no scenario by then. Running the command once for each check was simpler, but two checks could then have rested on different figures.

The figure is kept in a file of its own, before the summary. With it in `metrics.json`, a crash between the two files, or a `collect`, would have failed the audit of a sound folder.

## What may pass
Each new source brought a way to pass on nothing, and a count of errors shows all three:

| Way | Rule |
| --- | --- |
| A misspelt `file` gives a count of 0. | With no such file, even a count is `null`. |
| A span that begins after the run's end is empty. | It is `null`, and so is one whose line never came. |
| One of ten clients leaves no file. | The check is inconclusive if `from` names that guest. |

A broken bound in output stands although a reporter was cut short, since no line can be unprinted. A file can be written anew, so there the check is always inconclusive.

## Spans by lines
The interface had only times. But each of our three examples begins its faults with a `when`, or ends when the store says so, and no fixed time would do. So an end may be a line. Lines of a file have no times, and we refused to guess them from the writes.

## `judge`
We expected the records to be enough, and they lacked two things. Processes' beginnings and ends were noted only in a run with checks, so every new check would have been inconclusive. They are now always noted, which changes no digest.
And only the hosts knew whose last line was whole, so `outcome.json` now has that.

| A variable in the file and in the run | Trouble |
| --- | --- |
| The file's wins | A run with `--set vars.osds=10` is judged by the bounds for 600. |
| The run's wins | An edited limit is passed over. |

Nothing tells an edit from a flag. The run's wins, since it describes what ran, and the rules are read once more with each differing value. A warning comes only if that changes them.

## Intervals
Student's t over the seeds, from Boost. A bootstrap covers too little with four seeds, and its draws would have to repeat. A row for each combination would mix runs that missed an event with those that had it, which the plots already kept apart, so those get a row of their own.

## Over time
Percentiles cannot be put into wider bins afterwards, and the runs of a study must share their bins. So the page is drawn from the output, and not from figures that each run has kept. That bounds it to 120 runs.
With 300 bins, the p99 of a bin was often its largest sample, so bins grow until they hold about 200.

## The repair's example
The first figure showed no effect of the throttle: p99 was 2.0 to 3.0 s at every setting. The chart over time showed why. Requests stall while Ceph chooses new OSDs, and that lay inside the span.
Asynchronous recovery made it worse, since each group then stalls again as it finishes. The span now begins once all groups serve.
