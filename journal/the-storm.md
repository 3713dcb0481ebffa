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

## What it costs
A seed takes 0.22 CPU seconds, in which no function has over 4% but the copying of each process's variables. We left one table of 16 KB out of those.
TBB's allocator was no faster, and jemalloc hung among the world's threads. The script that the storm replaces took 0.6 s a seed.

## What it leaves out
Workers are fakes, and there are no local agents, studies, keys or backups of results. Runs are 40 intervals long, so no replay takes long. Two hosts never lose their data at once.
After a fork of histories, it checks only what is saved and that the run completes.
