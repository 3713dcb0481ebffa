# One storm for every fault and command

## The problem
In 0.9.0, 26 of the cluster's 37 bugs were in detaching, taking over, draining and adding. Each of those had seeded scripts of its own, but no test made them meet each other or the faults.
Testers found the bugs by reading, and 0.10.0 gave each one more script.

## The design
`tests/schedules/storm` draws a cluster of 2 to 9 hosts, with racks, spares, two or three copies, and a repeatable or measured run. It then deals *bouts* of faults and commands, each at any instant.

- **The operator has a model.** It knows what it has asked and been told, and which hosts have had a fault since the run was last whole. From that it knows what is promised. If the faults are within
  the promises, the run must go on while they last. A command that nothing has disturbed must give one exact status.
- **It acts on what it is told.** A host that a drain or SIGTERM has let go may be destroyed in that same instant.
- **Ledgers are held against the disks,** for copies, racks, settings, drains and stops.
- **`collect` is tried in a copy of the world,** in which all machines lose power and one host or rack stays off.
- **One host at a time may lose its data.** If that takes the majority, `resume` must say so, `collect` must still get everything, and `--as-new-run` must complete.

## Options that we tried
| Option | Result |
| --- | --- |
| Each seed has a few kinds of deed, drawn evenly | In 3,800 seeds it found neither the old disk nor the copies in one rack. |
| Three seeds in five take their kinds from one of eight *climates*, such as racks with crashes | It found both within 500 seeds. We chose the climates with the known bugs in view, so that flatters the figures below. |
| Judging a false release only by the loss that follows | It missed SIGTERM's bug in 500 seeds, since the loss needs a second fault on just the right host. |
| Holding each release against the ledgers | It found that bug at seed 29. |

## It finds 0.9.0's bugs
We put each bug back into today's code, behind a switch. Where 0.9.0's mechanism is gone, we imitated its effect (°). A seed counts if it fails with that bug alone. The storm changed meanwhile, so the numbers
only show how rare a find is. Those marked † came with the climates, and the rest before.

| Bug | First seed | Showed as |
| --- | --- | --- |
| One old disk elects itself | 280† | A committed log was lost. |
| The newer epoch wins over what was saved further | 718† | The ledger lacked what was saved. |
| SIGTERM between coordinators exits with 0° | 277 | The host still voted. |
| A drained host wakes and joins | 1,941 | `resume` had no majority. |
| A member at a drained address is ignored° | 2,703 | The same |
| Both copies fall back into one rack | 433† | A log was in one rack. |
| One rack is left, with no warning | 198 | The warning was missing. |
| A takeover forgets the third copy | 2,994 | A ledger had the old setting. |
| Three voters save on two | 231 | A log had two copies. |
| `resume` trusts a failed sync | 443 | The synced results failed their audit. |
| A host that is lost in its drain ends all saving | 1,341† | A command hung. |
| A refused `resume` stops a detached run° | 54 | The run stopped. |
| A deposed deputy ends its successor's run | 249 | `resume` failed. |
| Commands lose a run whose hosts were replaced° | 97† | `resume` had no majority. |
| `attach` hangs after new addresses | 522 | The run stood still. |
| `resume --detach` succeeds without hosts | 909 | It said `detached`. |
| `stop` calls a running run not running | 130 | It said so. |
| A drain beside `attach` reports a dead run° | 2,220 | `drain` failed. |
| A collected run is still called detached | 164 | It said so. |
| A second `collect` keeps a false loss | 2,996† | It reported one. |

Six were put back, and **not found** in 4,500 seeds with climates:

- A slow results disk drops measured records.
- A staggered restart ends a detached run.
- `hosts add` of a cut-off host never returns.
- SIGTERM waits for a deposed coordinator°.
- `stop` waits for the next term.
- `collect` takes a late answer for a loss.

An interrupt that waits for a replay was not found in 500, and needs a longer run. All of these keep their scripted tests.

The storm was later widened for four of them. We put those back again, and ran 2,000 seeds:

| Bug | What the storm now does | First seed | Seeds |
| --- | --- | --- | --- |
| `hosts add` of a cut-off host | It adds one that only the coordinator reaches, and waits while the cut lasts. | 109 | 12 |
| `stop` waits for the next term | It suspends a `stop` until the run has been resumed. | 378 | 8 |
| A late answer is taken for a loss | One seed in a hundred collects among nine or ten hosts. | 370 | 6 |
| A staggered restart | A blackout's late hosts may stay off for 30 s. | 1,458 | 1 |

It has not been widened for the slow results disk, the deposed coordinator or the replay.

Some were not put back. The drain in the last interval was a real worker's bug. The slash after an id, studies, backups, keys and local hosts are outside the storm. Nothing is left of the code behind the coordinator that
drained itself for ever, and we did not imitate SIGTERM in a takeover or the dead added host.

## What it found in today's code
About 24,000 seeds ran on a crowded machine, while both the storm and the code were changing.

- [A power cut made a folder forget the added hosts](../../bugs/cluster/bug-a-power-cut-lost-the-added-hosts.md).
- [A left-out host was taken for a second history](../../bugs/cluster/bug-a-left-out-host-was-called-a-second-history.md).
- A drained disk voted again, once a silent address had taken its number.
- A caretaker that ended a run outbid a `resume`.
- A deputy failed on its own torn `hosts.json`.
- `hosts` waited 15 s for a run that had ended.
- A rest that was never released stalled a sound detached run for five minutes.

## The first long run
14 of 0.11.0's first 92,800 seeds failed, and seed 92,916 crashed. Six were runs that did not go on once hosts had moved. Seven showed these bugs:

- [One host's proof counted as two](../../bugs/cluster/bug-one-hosts-proof-counted-as-two.md).
- [`attach` forgot the added hosts](../../bugs/cluster/bug-attach-forgot-the-added-hosts-in-a-takeover.md).
- [`resume` forgot a rack](../../bugs/cluster/bug-resume-forgot-the-rack-of-an-addition.md).
- [A drain by address drained nothing](../../bugs/cluster/bug-a-drain-by-address-drained-nothing.md).

The storm had also been narrowed to swap addresses within a rack, which hid [a fifth](../../bugs/cluster/bug-a-rack-went-with-the-address.md).

These failures, of that run and later ones, were the storm's own:

| Showed as | Why the storm was wrong | Now |
| --- | --- | --- |
| A log had no copy (75814). | A deposed coordinator woke and proposed a longer log, which its successor had rightly cut. Nothing of it was committed. Such a proposal was excused only in seeds without old disks. | It is excused there too, if the successor went on from its epoch and it proves nothing that the successor lacks. If old disks commit it, the next ledger proves that, and is checked. |
| A crash (92916) | An agent whose disk failed as it started threw an error. The real program prints that and exits with 1. | So does the test's, but only then. |
| A `resume` "failed" with no reason. | After a loss of data, the operator took 10 s without saving for a lost majority, while the hosts were repeating 14 s of work. | The 10 s count from the last record. The limit of three minutes stays. |
| A command hung. | A second, shorter pause woke only some of an agent's threads, which no signal can do. | It wakes them all. |
| An address was listed twice. | Two machines drew the same new name. | New names are unused. |
| A host vouched for a piece that it lacked. | The run's end was committed, and the unfinished checkpoint was pruned between the sync and the answer. | Pieces are excused once the end is committed. |
| `resume` was refused a connection. | The agent had started on a slow disk, and was not yet listening 300 ms after the faults ended. | The operator waits up to 10 s until the agents listen. |

## What it costs
A seed takes 0.22 CPU seconds, in which no function has over 4% but the copying of each process's variables. We left one table of 16 KB out of those.
TBB's allocator was no faster, and jemalloc hung among the world's threads. An older mix of commands and faults takes 0.6 s a seed. It stays, since it demands more of `attach` after a blackout.

## What it leaves out
Workers are fakes, and there are no local agents, studies, keys or backups of results. Runs are 40 intervals long, so no replay takes long. Two hosts never lose their data at once.
After a fork of histories, it checks only what is saved and that the run completes.
