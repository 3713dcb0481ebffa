# Keeping and explaining a failure

**`replay`, `explain`, `at` and the nearby runs of `shrink` were [taken out](features-taken-out.md) before 0.16.0.** Commit 299ab9cb has the code.

## Problem
A shrunk failure of NATS passed, with the bug still there, once its program was moved or an idle guest added. Nothing said when a run had gone wrong:
by hand, a bisection put one bug at 16.8 s, where its check spoke at 57 s. And there was no way to look into a guest at an instant.

## What a repeat starts from
`shrink` edits the scenario's text, and so needs its programs where they were. `profile` already ran the resolved scenario that the results keep, with the hosts' copies of the large files.
`replay`, `explain` and `at` share that code, now `src/replay`, and edit the resolved scenario: one more `reseed`, one more process, or a `core_at`.

We considered unpacking the kept files and reading the text again. Images are kept only packed, and files from outside the scenario's folder have lost their paths, so that would have worked only sometimes.
Taking faults out of a resolved scenario would repeat the reader's logic for links and holds. So only `explain`'s second bisection reads the text, and says so if it cannot.

## What "certain" means
A reseed leaves the faults as they are. We expected that alone to find the instant, and it did not:

| Failure | Chance stops mattering | The last fault that it needs | The check speaks | Runs |
| --- | --- | --- | --- | --- |
| NATS 2.10.27 loses 335 messages | 82 ms | 18.195 s, 5 of 11 | 57.9 s | 121, in 310 CPU s on a loaded machine |
| A torn transfer, with slow CPUs | 1.159 s | not asked; the first crash is at 1.236 s | 10.1 s | 99, in 22 CPU s |
| The tutorial's emptied file | from the start | the aimed crash | 11 s | about 25 |

Go's runtime seeds itself as it starts, and a reseed does not reach that. So for NATS the first bisection finds only the start of the last server. Hence the second bisection, over the faults in the order in which they struck.
The second alone would not do either: a last fault often only makes the harm visible, and a failure may need no fault. `explain` prints both, and leads with the fault if chance had stopped mattering before any struck.

An instant counts as too late if 8 runs all fail. Where three of four runs fail, that errs one time in ten, so the answer is tried with 8 more, and the search goes on with twice as many if one passes.
It stops at the first run that passes, in the order of their seeds, so the answer does not depend on how many go at once. That is why it prints no curve of the chance over time, which would cost every run at every instant.

## Robustness
Nearby runs have other seeds, and not a reseed: a moved program shifts what a reseed cannot reach. Trying 16 of them at every step would add some 200 runs to a shrinking of 300, mostly for failures that are robust anyway.
So `shrink` goes all the way first, and only if the end is much frailer than the start does it bisect its own steps and go on from the last robust one.

The study's size comes from the rule of succession, and not from the plain rate, since 1 failure in 16 may well be 1 in 50. The torn transfer stayed in 5 of 16, which gave 17 seeds.
That study failed in 5 of 5 variants with a moved program and idle guests, and passed with the mended server. The file alone also failed in those five, so this one does not show the gain.

Not built: repeating or widening the faults, to make a frail failure common. With no failure in up to 256 nearby runs, `shrink` writes no study, and says so.

## `at`
The command is an ordinary process, so the world goes on while it runs, which lets it ask a server. Freezing the others would need a second kind of pause in both kinds of guest.
Its exit ends the run through the path that a failed process takes. gdb gets a core file. Stepping would need a server for gdb's protocol inside translated code, and a replay to another instant gives most of that.

## `--from` with `trace: full`
A run from a state promises the results that it would have had from time 0, and the payloads before the state were never recorded. So such a run is accepted, and begins at time 0. Records whose level changes in mid-run would need a new format.
