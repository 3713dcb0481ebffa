# Repeats are abridged where room is scarce

**The problem.** After a fault or a `resume`, all that follows the checkpoint was logged a second time. With 32 MiB of output on disks of 60 MiB, the run could never go on.

| Option | Outcome |
| --- | --- |
| Remove the old logs as the repeat passes them | Not built. The disk needs both at the peak, and saved records would rest on unsaved ones. |
| Repeat without logging, and take a checkpoint where the saved records end | Not built. The comparison, the count of unresolved packets and the hosts' files that were read all reach the coordinator by way of the logs. |
| Write zeros for output and payloads, in the present format | Not built. If the earlier log were lost, readers would show the zeros. |
| Leave the guests' records out of such segments, and mark them | Chosen. |

A reader takes each guest's interval from the earliest epoch, so it never showed those records. It does take ports' samples from the latest, and the comparison needs the directory, so both stay.

**Only where room is scarce.** A whole repeat can stand in for an earlier log that is lost, and release 0.17.0 can read it. So segments keep version 12, and only abridged ones have 13.
The rule is that the logs take over 8 MiB, and over a quarter of what some member has free.

**Survivors.** Workers that survive a fault log again what their agent has kept in memory, and that is not abridged. If it would take over an eighth of what is free, they start from the checkpoint too.
