# Slow is not silent

Sound hosts were called unfit behind a slow uplink, on a slow disk, and when a state took over a minute to fetch. Each wait had its own timer, and each piece of work had to remember to say that it was getting on. Of the seven that a `Reassurer` covered, two did.

The rule is now that a peer is silent only if none of the awaited bytes has moved, and none of the awaited work was finished, for the timeout.

| Option | Outcome |
| --- | --- |
| Longer timeouts, scaled by size | Not built. The stall in saving had this, at 1 MiB/s, and failed below that rate. Any rate is wrong for some line, and a hung host is then found late. |
| More calls of `note_progress` | Not built. It is how the flaw arose: the next piece of work forgets. |
| Count all disk waits under the run's folder | Not built. A running epoch's logs would vouch for a call that has deadlocked. |
| A thread that reassures while files come | Not built. It would share the channel with the reader, and vouch for up to a minute for a disk that has hung outside a `DiskWait`. |
| **A watch for each thread, which `DiskWait` and `Channel` tell of each step** | Chosen. Work cannot forget, and only its own steps count. `in_parallel` hands the watch to its helpers. |
| **The kernel's count of unacknowledged bytes** | Chosen for the line. A paused agent's kernel acknowledges only until its buffer is full. |
| **The reader reassures as it reads** | Chosen too. Acknowledgements say nothing once compression or a tunnel has hidden the work in a buffer. |

That was not enough for 30 hosts behind 10 Mbit/s with a queue of one second. Three were still left out, since none of their own bytes moved for 5 s while the others filled the line. So the connections that carry one setup share a `SharedLine`, and one whose bytes are stuck waits while any of them moves. That costs little, since the start waits for all of them anyway. It is not done for a whole process, where a busy agent would never notice a cut.

Three limits remain. Work that finishes no step for 60 s counts as hung. While files come, one flush of 8 MiB may take three timeouts. The allowance of a second for each MiB stays in the stall in saving, since a single sync has no steps.

The schedules' world gained slow lines and slow disks for this. Its sockets had to learn that Linux wakes a writer only once a third of the buffer has drained, since that is what hid the movement.
