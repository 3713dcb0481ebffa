# Replaying stretches of a trace side by side

## Problem
`trace --format hops` sends the whole trace through the network again, on one core. [A better queue](a-report-without-a-replay.md#the-hops) had made that 2.4 times as fast, and the target is 5.

## Options
| Option | Verdict |
| --- | --- |
| Split the ports among threads | It needs a plan, and with links of 1 µs the threads would mostly wait. |
| Replay only what can reach the chosen packets | In a busy network that is soon everything. |
| Split the time | Built. |

A network of queues forgets how it began, once the packets that were under way have gone. So each stretch starts on an empty network, two journeys before its seam; the trace tells how long those took.
That is only a guess. At the seam, it and the stretch before each sum up their packets under way and their ports. If the sums differ, the earlier one goes on through the stretch itself. So the output never depends on the guess.

A port that has drawn by chance never forgets, and nor does one with background traffic. If no seam of a batch fits, the rest runs on one core, as before. To gain there, a port's draws would have to follow from the packet alone, which would change digests.

## Result
The builds took turns on 32 quiet threads, for one client's first 2.1 s of corvid-wan. Their output was the same.

| | Wall s | CPU s in user mode |
| --- | --- | --- |
| 0.15.0 | 7.53, 7.26, 7.47 | 9.6, 9.6, 9.5 |
| In stretches | 2.05, 2.18, 2.15 | 15.6, 17.0, 16.6 |

That is 3.5 times as fast, for 1.7 times the CPU time. With the earlier 2.4, which was timed on a busy machine, it is about 8 times as fast as 0.13.0.
