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

## After the work on speed
The hot path, the planner, the ports and the checkpoints then changed. The fault tests had two fixed scenarios, one core a
host and peers on loopback. So compressed links, shared cores, forks that share pages and memory outside the slot never
met a restore under another plan. `test_any_plan.py` now draws the scenario and the hosts. The test machine's kernel has
no `netem`, so a preloaded library lengthens the round trip that agents read, which is what turns compression on.

Equal digests across plans cannot show a shortcut that is wrong under every plan. For the ports we therefore used release
0.1.0 as the oracle. Its TCP has since changed on purpose, so the load was bursts of UDP through small queues, with link events.

| check, all on new seeds | runs | wrong results | other failures |
| --- | --- | --- | --- |
| The two fault tests | 559 | 0 | 4, of the three kinds below |
| Drawn scenarios, each with a fault | 160 | 0 | 1 timeout |
| UDP on drawn networks, against the release's digest | 106 | 0 | 0 |
| Corvid with incasts on 600 or 1,200 guests: a crash, then a `resume` on other cores | 8 | 0 | 0 |

None of the three came from the new code. Each needs a rare draw that the earlier seeds had not made.

- **A cut that was never reported.** With `host0` cut from both its peers, the first cut seen was blamed on its other end.
  `host0` then failed to fetch a piece from either, and named the last that it tried: the cut already known. The run
  failed after 16 epochs. The protocol's model names the first, so its 10,000 schedules passed. The agent now does too.
- **A host that died while it was sent the scenario.** The summary said `running`, yet the command ended as for bad input
  and removed the folder. Hosts are now judged before there is a summary, and one that fails later is left out. Our first
  test of this slowed the syncs to widen the gap, and passed without the mend: the setup is synced in the background.
- **The coordinator stopped before the first ledger, and one host stayed down** (twice). `resume` says `no majority` until
  that host is back, or `--as-new-run` is given. This is not mended, so seeds that strike at the very start can still meet it.
  A majority without ledgers looks the same as hosts that lost their disks and wait to be taken back. Starting afresh on
  their word could put two runs under one id, to save a run that has done nothing.

The timeout was a crowd of 1,400 guests cut inside a site, on cores that other runs shared. It was still moving, at a
slowdown of 150 to 850. With less beside it, the same seed gave the right digest in 335 s.

Packing the arenas had made the scan for stray pointers raise false alarms: a dead pointer with its low three bytes
overwritten landed in a neighbour's arena. Skipping unaligned words and ends of strings would hide real pointers too. The
testbed now uses every 32nd slot, which puts arenas over 16 MiB apart, and the strict rule finds nothing in 184 tests.

## A wrong guess
We took a segment to be about an interval long, and planted a violation by dropping all but a tape's first. Segments are
cut by wall time, and a one-second run had a single one for each worker, so the planted violation was none.
