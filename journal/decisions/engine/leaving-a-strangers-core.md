# Leaving a stranger's core

## Problem
Workers were pinned for a whole epoch. One busy process on one of their cores took it for milliseconds at a time, and with
24 µs of lookahead all the others waited. corvid-dc was 1.4 to 2.5 times slower, while five cores idled.

## Options
| Option | Verdict |
| --- | --- |
| Do not pin, and let Linux spread the workers | Not built. A worker and its host processes must share a core, or each pass of the turn wakes another. |
| Each worker watches its own run queue | Not built. It would cost system calls on the critical path, and a worker that waits for its core can do nothing. |
| The agent watches, in the rounds that it makes every 4 ms | Built. |

The agent and a waking worker could then pin one process at once. So workers hold seats, and only the agent says which core a
seat is. After pinning a worker it marks that pin as unknown, and the worker repeats it.

A worker that its own host process wakes is also queued, for a few microseconds each time. So 5 µs for each turn are not
counted, and all pinned workers now have `SCHED_BATCH`, so that they do not push each other off.

## Figures
A quarter of corvid-dc, with three loaded seconds, on eight workers among ten cores. These are single runs of the whole
command, while the machine's other cores were busy.

| Run | Wall time |
| --- | --- |
| No stranger | 7.2 s |
| A busy loop pinned to one worker's core, with seats | 9.0 s |
| The same without seats, in a trial build that spun for 20 ms | Stopped at 20 s |
| Ten workers on ten cores, with seats, so that no core is idle; 9.5 s with no stranger | Stopped at 15 s |

The last row is why tight plans now leave one core in sixteen, and why [a run can move to fewer](starting-wide.md).

At full size on 32 quiet cores, with two loaded seconds, one run took 13.3 s alone and one 12.4 s beside a pinned loop.

## With it
A run that could not claim all its cores used to claim none, and float over those of the other run. It now takes turns on
what it can get. And where workers outnumber cores, one spinner hands its core to a queued worker, where all spinners used
to fall asleep. Neither change was timed alone.
