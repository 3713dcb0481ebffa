# A failed sync at a run's end was forgotten

**Showed as:** A run said `completed`, but the results disk lacked part of its guests' output.

**Found by:** The storm, at seed 134192 of 0.12.0.

**Cause:** A bookmark's sync failed on a slow disk after the hosts had committed the end. The error went to the coordinator's mailbox, which nobody read any more. Linux reports such an error once, so the last sync succeeded.

**Fix:** The gatherer keeps any error that the disk gave it in publishing, and throws it again when it closes the folder. The command then fails, and `resume` writes the files again.

**Test:** `ResultsDisk.ASyncThatFailsOnceTheHostsHaveEndedTheRunIsNotForgotten`

**Failed tries and cost:** None.
