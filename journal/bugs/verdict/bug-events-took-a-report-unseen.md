# An event took a client's report unseen

[The declared verdict](../../decisions/verdict/declared-reporters.md) left three false passes. Each is now a recorded fact, or else asks for a declaration.

## A kill dropped the history of a client that had exited

| Option | Outcome |
| --- | --- |
| Any later kill makes a check's command inconclusive | Safe, but it fails each client that syncs as the manual says, and each audit before a fault. Kept only for VMs, where `done` lifts it. |
| A kill that drops anything older than the reporter's end | Not built. An audit beside a server with an unsynced log would never be heard. |
| Record who made each unsynced change | Built for process guests. A file keeps its authors until it is clean, and a transaction until it is committed. |

The note gives the instant of the first lost change, so a log that a client writes after its `done` line does no harm. Changes of times alone do not count, since `fdatasync` leaves those. `disk: empty` is of the same kind, and gets the same note.
Authors are tracked only in a guest that has a kill to come.

## An `exec` signalled a client, which left with status 0

A process guest now notes any signal that one of the scenario's processes sends to the family of another, unless it is ignored, or only stops or continues it.

A VM's init cannot see signals between programs, and its kernel has no tracing. A seccomp filter on each `exec` could tell, but it shows in `/proc` and needs init to poll. The signals that a dead process caught do not decide it either, since every shell catches some.
So in a VM, a reporter that ran beside an `exec` needs a `done` line.

## An earlier life's daemon printed the `done` line

Each process now knows from which start it descends, and a VM knows its families by their first pid. The note of a writer says if it is of an earlier life. Other runs' notes are unchanged.

**Tests:** `verdict/test_hearing.py` has nine histories, five signals and the daemon, in both kinds of guest.
