# Metrics, tables and readers gave figures from part of their input

**How it showed.** Metrics read a number that a buffer had cut, dropped lines that did not parse or were not UTF-8, and
put a line with no newline last. A study showed a run whose fault missed as any other, and an event after an early end
was not mentioned. A flipped bit in `manifest.json` made `trace` and `logs` print part of a run. A study's plot joined
points out of order. `verify`, `diff`, `status` and `check` exited with 0 when their output was lost.

**Cause.** Each took what it could read for all that there was.

**Fix.** A first pass finds where output breaks off, and each guest reports whether its processes had ended. A number
that may be cut is left out, and one that does not parse makes the metric null, each with a warning. Tables have
`missed_events`. The manifest carries a checksum. Standard output is flushed and checked.

**Tests.** `test_whole_figures.py`, `Manifest.*` in `keeping_test.cpp`, and
`test_a_study_tells_of_runs_whose_event_did_not_happen`.

**Cost.** Output is read twice. A stump that another process of the same
guest continues cannot be told from a line.

**Tries at breaking it.** Output in 44 spellings gave a metric no wrong figure without a warning, but for lines that its
pattern did not match. Single, repeated and network events after an early end were counted. Two things broke: [a number
cut by a signal](bug-metric-cut-by-a-signal.md) and [manifests of earlier releases](../records/bug-manifest-without-a-checksum.md).
`missed_events` had also taken the last place in `runs.csv` from `folder`, which has it back. A whole number with no
newline is left out, with a warning, if its guest is killed later.
