# Telling a hang from a slow step

## Problem
A host was judged only by whether its agent answered. With a worker stopped under a live agent, a run hung past every
timeout, and `status` blamed whichever host or guest seemed slowest. A hung sync was noticed only if it was a vote's, and
after 24 timeouts (123 s). A host that was paused while it joined cost a flat 60 s. The long waits were there for a
reason: a slow disk or a crowded machine must only slow a run.

## What counts as standing still
| option | outcome |
| --- | --- |
| A deadline on the clock of the whole run | Cannot say who is to blame, and a guest may rightly compute for minutes. Not built. |
| Look for processes in state `T` | Misses a debugger, a frozen cgroup, a deadlock and a hung disk. Not built. |
| A counter for each worker and relay, and then Linux's account of the threads whose counter stands still | Chosen. |

Every worker and relay counts its turns, and one that merely waits for another turns ten times a second. Each sync is
listed while it lasts. Only when a count stands still does the agent read `/proc`, for that thread and a worker's
descendants. Using a twentieth of a core is work, and so is waking at all inside a disk wait. Waiting for a core stops the
count but does not reset it: a worker that polls for a stopped child is now and then ready to run, and on a crowded
machine would never be caught. Time on a disk that completes other requests counts 24 times slower, which keeps the
old limit for a disk that is only busy.

## Who decides
The agent reports, and the coordinator decides, since only it knows whether the other disks are as slow and whether the
run can do without this host. No rule can tell a sync of 7 s from one that never ends, so the first costs a recovery
and doubles that host's patience. Forgetting that as soon as the run has made progress was rejected on paper: a disk that is
slow at every checkpoint would then cost a recovery at every checkpoint.

The seeded schedules found two faults on the way. With every sync longer than the timeout a run never ended, because a
commit with no news was always due. And a checkpoint that had not fitted could be tried again at the same instant, under
the same name, while the order to remove the first was still on its way.

## Joining and reading files
An agent that works on an answer now sends four bytes that are no message, ten times in a timeout. So the caller needs
only one timeout of patience, whatever the size of the files.

## Calling a lost host again
The delay before a redial doubled with each loss and never fell. It served to keep a flapping host from costing a
recovery each time, but it also kept out a host that the majority needed. Resetting it on progress is not enough, as restarts may
come faster than a run catches up. Now a host is always called after 250 ms, and the growing delay only says when it is
worth a new epoch.

## Checkpoints that do not fit
Catching `ENOSPC` is too late: by then the log and the vote fail too, and what is left keeps `resume` out. So a new
checkpoint stops 24 MiB short of a full disk, which is more than a host needs to join.
