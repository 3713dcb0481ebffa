# Verdicts, drawn events and shrinking

## Problem
A run that had lost 499 acknowledged writes was `completed`. A client could exit with 1, but that ended the run before the others had
checked, and nothing saw all histories together. To shrink a schedule, a user had to parse the prose of `summary.json`.

## Where a check's command runs
Metrics and assertions are judged by whoever writes the last summary. A command is the author's code, and a coordinator may be on
somebody else's host, or may be `collect` on a folder that came by mail. So the summary is first written with that check pending and failed, and
the commands that run experiments then make it. The checker so sees a finished, unlocked folder, and a crash in between never leaves a pass.
`resume` makes what is pending. It is no wider door than `resume` already was, since an unfinished run names its commands too.

## Assertions
| where the SDK writes | outcome |
| --- | --- |
| A file on the guest's disk | Not built. A kill takes back unsynced lines, which are the likeliest to tell of a bug, and the writes use the disk under study. |
| `/dev/stderr` | Not built. The lines would mix with the program's own, and some SDKs give up if they cannot truncate their output. |
| A device whose lines become notes in the records | Built. The lines are saved, and repeated after a recovery, as output is. |

The variable is set only for guests that a check names, since a longer environment changes every digest.
Programs with the makers' own Go and Python SDKs gave the right verdicts, in a run and over a study. The C++ SDK needs a newer clang than
we had. None of the three is a Debian package, so the project's tests write the SDK's lines themselves.

Nor is Porcupine, so `examples/stale-reads` has a small checker of its own. With Porcupine as a second check, the two agreed on 24 runs, of which 5 failed.

## Events as they were drawn
We first meant to rebuild them from the saved scenario. That has merged overlapping kills, and has turned link events into whole states, so
a fault and its `for` can no longer be paired. The reader now writes each occurrence down as it draws it. With the rest of the document,
after flags and Compose's translation, that is `records/scenario.yaml`. So `shrink` needs neither the old flags nor the old file.

## Shrinking
Each kind of step lists its edits, the boldest first, and the first in that order that keeps the failure wins. Taking the first to end
would be quicker, but would make the answer depend on the machine's load. No edit brings an event forward, so one saved state serves all trials.

"The same check fails" is too weak alone. Without its `start`, a `kill` leaves clients that never print, and a metric with no figure fails its
check too. So the run's own reason must stay the same, and a check that could not be made does not count.

Six faults on Valkey Cluster became one partition of 840 ms, between a primary and three other nodes, in 63 runs and 22 s on eight busy cores.

`--stop-on-failure` is off by default since the share of failing schedules is a result: 16 of 100 there.
