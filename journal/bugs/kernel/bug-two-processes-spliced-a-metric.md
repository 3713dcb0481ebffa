# Two processes' output was spliced into numbers that nobody printed

**Showed as:** numbers from 1000 to 1099 gave a least of 1 and a most of 107294. A `when` could match such a line too.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the records did not say who had written what.

**Fix:** see [lines-by-writer.md](../../decisions/kernel/lines-by-writer.md).

**Test:** the first four tests of test_figures.py.

**Failed tries and cost:** a note in the records at each change of writer within a line. The VM kernel must be built again.
