# `report` hung when it could not write

**How it showed.** On a results folder that its user could only read, 24 of 40 tries never ended. The others gave the error.

**Found by:** a review of the fixes to results folders, model-run, as a user other than root.

**Cause.** The report's parts ran under `tbb::parallel_invoke`. When one throws, TBB cancels the loops inside the others, which then return with nothing
done. The trace's reader waited for its loop to move the tapes on.

**Wrong guess.** The new lock by which reports take turns. The build from before it hung as often.

**Fix.** The parts of the report, and those of the audit, run on plain threads, so none cancels another.

**Tests.** `test_a_report_that_cannot_be_written_fails`. It cannot force the race, so it tries 20 times.

**Cost.** A report that fails first finishes its other parts.

**Tries at breaking:** by a tester of the results, model-run. None broke it. A folder stood in place of `links.csv`, its `.partial` or `report.html`, 20 times each,
half of them on one core: each failed with status 1. With a flipped byte at each of 95 places in the tapes, it always ended.
