# When a guest is stuck

## Problem
The watchdog failed a guest that stayed in one grant for `--stuck-timeout`. A program that computes for 5 ms between calls
stays in one grant for as long as it likes, though its clock moves 200 times a second. And two threads that spin against
each other were never caught if their grants were short, though each millisecond of real time gained them a microsecond.

## Options
| option | outcome |
| --- | --- |
| Fail only a clock that stands quite still | Leaves the spinning pair to run for days. |
| Fail a clock below some pace | With `cpu: free` the healthy program is about 5,000 times slower than real time, which is no faster than the pair. No threshold parts them. |
| Fail a slow clock if the guest also sends and prints nothing | Fails the healthy program if it is quiet. |
| The same, and only while a thread is found in a loop that changes nothing | Chosen. |

Speed may drop without limit, so failing a healthy run is the worse mistake. Creeping is counted only inside the guest's own
grants. The first try used its samples of CPU time, but those miss the search for a spin, which is nearly all that the pair does.

A guest shows its clock to the worker every 40 ms of wall time. That too first went by samples of CPU time, and still failed
a guest that spent its time in the kernel, on forks or long reads.

## The last calls
Ending a stuck guest as a failure of the experiment would have saved all its output, but the instant would depend on
real time, and the run could not be resumed with a longer timeout. So the records stay as they are. A worker may never come
back from the guest, so each traced call goes at once into a ring in shared memory. The agent reads it, and the coordinator
appends what was not saved to `strace`, under a line that says so.
