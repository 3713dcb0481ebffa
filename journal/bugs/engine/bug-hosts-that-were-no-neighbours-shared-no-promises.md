# Hosts that were no neighbours shared no promises

**Found by** a tester of the core. Five drawn scenarios without a `window` had a slowdown of 50 to 700 on 5 to 12 hosts, with only some hundreds of packets, while the next smaller number of hosts took seconds.
Each had guests microseconds apart on different hosts, and one link of tens of milliseconds.

**The cause.** We first took it for the known cost of the host tree, which the cost model chooses for dozens of hosts. But it had chosen no tree in any of the five.
A tree is also used whenever two hosts pass no packets to each other directly, and that is common, since their packets may cross a third host's shared ports.
One such pair turned all promises off. No time could then be skipped while a packet was on the long link, and the near hosts went in step.

**The fix.** The planner makes all hosts neighbours if there is no window and no chosen tree, the hosts are at most 16, and their least lookahead is under 200 µs.
The test is `Idleness.IsSkippedWhileAPacketIsOnALongLinkThoughSomeHostsAreNoNeighbours`, which needs 2,100 messages, and 183,000 without the fix.

| Messages for each virtual second | Before | After |
| --- | --- | --- |
| A ring of five routers on 6 hosts | 146,000 | 3,400 |
| One small data centre on 5 hosts | 890,000 | 2,700 |
| Five sites on 12 hosts | 930,000 | 37,000 |
| The same sites, with guests that never rest | 860,000 | 2,400,000 |

**Cost.** The last row: each promise goes to all hosts. That run took 1.4 times as long, with its 12 hosts on four cores.

**What failed.** The first try had no limit on the lookahead. Busy guests on a line of 16 hosts, 1 ms apart, then sent seven times the messages and took twice as long. Such steps are long enough to take one by one.
The limit of 16 hosts is a guess. We did not time larger plans, which still go in step.
