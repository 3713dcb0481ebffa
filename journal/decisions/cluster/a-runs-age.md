# A run's age costs nothing

## The problem

In 0.13.0 everything that touched old records cost more as the run grew. All figures are single runs on a busy machine, with agents as processes.

| What | Young | Old | Cause |
| --- | --- | --- | --- |
| The clock stands still in a takeover, at 1 Gbit/s | 7 s at 0.36 GB | 28 s at 2.3 GB | The new deputy read every log. |
| Bytes that `attach` receives, against the records | | 4.9 x after 45 s | Each refresh made a new gatherer. |
| Log files on six hosts; threads of the largest agent | 305 and 46 after 10 replaced hosts | about 2,000 and 177 after 150 | Every epoch's logs stayed, and every host that ever was kept a thread that called it. |
| A takeover, if nobody drains dead hosts | | "no majority" at the sixth loss | All undrained hosts count. |

Records also never left the hosts, so a long run filled them.

## What was built, and what each part gained

| Change | Gain |
| --- | --- |
| A bookmark in each checkpoint's manifest | A takeover stops the clock for 3.9 s at 0.2 GB and 2.3 s at 0.9 GB. What is left is the wait for the lost coordinator and one restore. |
| One gatherer for `attach` | 123 MB received for 120 MB of records. |
| Volumes | 17 log files after 10 replaced hosts, and 20 after 60. |
| No thread for a drained host | 33 threads after 10, and 32 after 60. |
| Lost hosts drained by the run | 60 hosts replaced with no drain by hand, where the sixth had stopped the run. |
| `free` | No speed. The hosts' logs hold only what came after the last but one `free`. |

## The choices

Only the chosen ways were built, so the others have no figures.

| Question | Chosen | The other ways, and why not |
| --- | --- | --- |
| How does a deputy learn what guests were told about hosts' files? | The manifest carries it, compressed, up to 1 MiB. | A host could skip the segments of its log, but that is a seek for each frame, and so still grows with the run. Offsets of those frames are smaller, but are useless once the logs are freed. The ledger itself is synced thirty times a second. |
| Does `attach` keep its gatherer across epochs? | No. It makes a new one, which reads what was fetched already from the folder. | A later epoch takes back records and sightings. One gatherer would have to undo what it had compared. Reading again from the last final instant in each refresh would have cost 1.5 to 2 times the records. |
| Who merges logs? | The coordinator, through the ledger. | Each host could pack its own files. That lowers the count of files, but a repair would still order, check and count each log. |
| How does a reader find a merged log? | It asks for it by name, and the host looks in its volumes' tables. | Readers could work out the place from the ledger. Then every `collect` whose ledger was a moment old would have reported lost records. |
| Are large logs merged? | No, only those of up to 4 MiB. | Their number is bound by their bytes. Merging would copy bulk onto two hosts. |
| What counts as a copy off the hosts? | Nothing, until as many machines have the records as the run has copies. Then the hosts keep none. | One folder and one host would halve the hosts' share, but a deputy cannot refill from that folder, so one lost host would leave one copy. |
| How is a log sealed? | By a new epoch, which keeps the workers if a replay could. | Cutting off the front of a growing log needs a checksum that can start in the middle, and new parity. |
| When is a lost host drained? | Once a new one has joined, or after 60 timeouts, and never below 2 x copies - 1. | Draining as soon as the copies are made would shrink the majority at each reboot. The majority of all hosts is what keeps one rolled-back disk and one stale host from going on together. |

## Wrong guesses

- We expected the logs of a run on spot hosts to grow evenly. They grew with the square, 5 MB after 10 hosts and 77 MB after 60, because each epoch's logs hold whole ledgers, and those list all earlier logs. Ledgers in logs are now compressed.
- A volume's writer first kept eight connections open. The test that counts an agent's connections caught that.
- `free` first asked for a checkpoint each time that it was asked. While workers repeat lost work none can pass the old logs, so it now waits for them.

## What stands in the way

- **A repair still copies all that the lost host had,** and nothing is saved meanwhile: 2.3 s at 0.13 GB, and 8 s at 0.7 GB, at 1 Gbit/s. The clock goes on. Saving beside a repair would let `saved_until_ns` pass records that have one copy.
- **The ledger still lists every log, recovery and host,** at 0.5 KB for each replaced host, and each commit writes it. A volume's table could stand in for its logs, once `origins.json` and the refill from a folder do without them.
- **Host numbers are never used again,** so a run takes at most 1,000 hosts in its life.
- **`free` needs a checkpoint,** so it cannot rescue a run whose disks are full already. The storm does not roll disks back once a `free` has begun.
