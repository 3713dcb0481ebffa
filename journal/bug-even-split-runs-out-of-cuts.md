# A split of many hosts ran out of tries before it was understood

**How it showed.** Sixteen hosts, split eight against eight, ended as `hosts keep losing each other`.

**Cause.** Each epoch finds one pair that is cut, and sixteen were allowed. The first were also forgotten before the last were found.

**Fix.** Up to 256 new pairs do not count, and each report renews the belief in the others, until the run gets further.

**Test.** `Schedules.AnEvenSplitOfManyHostsLeavesOneSideToGoOn`, in the model only.

**Cost and rest.** It can take dozens of recoveries. In 15 of the 40 schedules the side that was kept lacked a file, and the run
failed with `both copies`; the side is not chosen by what it holds. Reports from the epoch that has just ended would be quicker,
but a `Prepare` closes links, so they cannot be trusted.

**Tries at breaking it.** Sixteen real agents, split eight against eight, completed with the digest of an undisturbed run, in
one try.
