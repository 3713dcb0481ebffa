# Background traffic carries its spacing

Each inflow had one link that spaced it, which rules of thumb chose. A trickle that joined made the rules choose wrongly, and all the traffic queued twice. And each port drew afresh whether a packet was just ahead of a guest's.

## Options

| Option | Verdict |
| --- | --- |
| One more rule, by rates | It would mend the trickle, and fail for the next mix. |
| All ports draw the same packets, from shared counters | Exact while guests are light. But a port must then redo all that crosses its upstream links, which in a fat tree is the whole network, and any guest that turns off puts it out of step. Not built. |
| Each port sends its own packets through copies of the links on their ways | Chosen. No link is picked: all are applied in turn, and the speeds may change as the run goes. It costs a step for each link that may be slower than all after it. |

`Spacing` and `Divider` are gone. The old drawing stays in `records/analysis/earlier`, for the hops of earlier results alone.

## The packet ahead
A guest's packet now carries the time since the last background packet on its last link. It had to fit the packet's one cache line, so it shares the place of the port at which it may be dropped.

These ways to use it were given up on paper. Simply adding a packet there doubles the load under dense guests. Replacing the last draw overcounts, since small packets sit just behind full ones and not at random.
A running debt of lent packets walks at random, and leaves a hole when the guests stop. So the port only *moves* what it has drawn, and lends or holds back at most one packet. No rate changes.

The first version moved only the packets of the guest's own last link. Behind parallel links that broke the spacing which they had got together, and an existing test gave 1.17. Those that have shared a link now move together.

## Figures
The mean time of a guest's packets beside background traffic, over that beside the same load from guests. Each is one run of 40 s, so the noise is several percent: one path whose traffic meets only one link gave 0.89 both before and after.

| Network | Before | After |
| --- | --- | --- |
| A trickle joins, on links of 10, 35 and 10 Mbit/s | 1.59 | 0.98 |
| Small packets over ten hops, 75 a second | 0.58 | 1.01 |
| The same, 750 a second | 0.64 | 0.89 |
| Cross traffic on one of two parallel paths | 0.87 | 0.95 |
| Parallel paths, at loads of 40% and 80% | 0.82, 0.96 | 1.01, 1.02 |
| 30 drawn paths: lowest | 0.60 | 0.86 |
| Highest | 1.02 | 1.07 |
| Mean error | 13% | 4% |

At 90% load the noise is larger: with other seeds and 60 s, the trickle gave 1.14, where it had given 1.82. The two changes were not measured apart. Dense small packets are still about a tenth too quick, most likely because there is then too little room between two of them to move anything.

## Cost
Runs with background traffic have new digests. An event that makes a link slower than those after it lengthens the ways from the start, so a saved state does not serve such a run, as before.
Traffic that turns off before a port takes no time on that port's copies of the links.
