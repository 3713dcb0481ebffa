# Checking the promises from outside

## The problem
An equal digest shows that a fault changed no result. It does not show that a claim was true when it was made: a run that
calls records saved too soon still completes with the right digest, unless the fault lands in that very gap. And `verify`
shares its reader with the writer. So we wanted a judge written from the documents alone.

## What counts as a copy
| option | why, or why not |
| --- | --- |
| Read the disks after the run | Every claim is true by then. Kept for real clusters, where it is all that can be had. |
| Read them at each claim | A written file reads the same as a synced one, so a missing `fsync` would pass. |
| Also preload a library that notes each sync's size, and delays it by up to 20 ms | Chosen. Only synced bytes count, and the same log lets a test cut files back as a power loss would. |

The checker finds segments by their magic and checksum, and chains them by the previous checksum. So it needs nothing of
the logs' framing or the ledger, and a disk is just a set of checksums.

A test that damages a disk has itself removed a copy. That host is excused only until something recorded after the damage
is called saved. From then on the copies must be whole again, and a dead host's disk no longer counts.

## Timing
Replaying every queue would give each arrival exactly, but would be a second simulator. The witness's network makes that
needless: its probes have access links of their own, and its backbone is faster than all that feeds it. A datagram must
then take between its idle time and 10 µs more, plus the window, by the guests' own clocks.

## What it found
We made 566 watched runs of 39 kinds, with 45,185 looks at the disks. None showed a clock, a packet or a claim to be wrong.

- **A host's damage taken for the experiment's outcome.** One run whose data folder was removed at the start ended right,
  but an abandoned epoch's records differed from the final ones. Its guests had found their program gone, and only the loss
  of the log had stopped the commit. With just `scratch/` removed, the run was saved as a failed experiment; with one of the
  scenario's files changed there, it completed with a wrong digest. The fault test had spared `scratch/`.
- **An unsynced first `summary.json`.** A power loss of the coordinator's machine at the start left it empty, and `resume`
  refused the folder. It took both the sync log and a fault at the very start to see. It is now synced.
- **Four gaps in the fault test.** It passed a coordinator that had crashed, a fault that came after the run's end, empty
  output from a failed run, and any `no majority`. Now a failed run must complete once its faults are mended.
- **Spinning on a crowded machine.** With 20 µs between hosts and a load average over 100 on 32 cores, the fault test's
  load had a slowdown of 35 to 125, and two trials ran out of patience. Its network was given longer cuts. That would have
  left short lookaheads untested under faults, so the witness now has a one-second trial with them.

## A wrong guess
We took a segment to be about an interval long, and planted a violation by dropping all but a tape's first. Segments are
cut by wall time, and a one-second run had a single one for each worker, so the planted violation was none.
