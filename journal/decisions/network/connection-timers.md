# TCP's timers: near ones are exact, distant ones are lazy

## The problem
A Corvid guest has about 333 connections, and each is used about three times a second. Each use arms a retransmission
timer that is withdrawn a round trip later. Redis turns keepalive on, so each connection also has a deadline minutes away
that moves with every packet. A connection reports only its earliest deadline, and calling it early is harmless.

Our guess was that the timer heap would be the cost, so the first version touched it as little as it could: move a timer
only if its deadline gets earlier, and otherwise let it fire and set it again. That is right for a bulk transfer, where
thousands of packets share one early firing. Here it was wrong. A connection is used once for each firing, so every
request woke a cold guest once more, to do nothing. In the first profile `TimerQueue::settle` was the largest entry (7.9%).

## What was tried
`benchmarks/connections` in 40 guests on one core: 333 connections each, keepalive on, 400,000 requests in all. The
variants ran at the same time, five times over, on a 32-core virtual EPYC that had other work (load 20 to 32).

| Design | Commit | User seconds: median (range) |
| --- | --- | --- |
| One lazy timer | 791180d | 5.38 (4.78 to 6.43) |
| One timer, moved at every change | 781ad8a | 5.70 (5.02 to 6.05) |
| A near timer, exact; a distant one, lazy, in a heap of its own | d33aa83 | 4.39 (3.94 to 5.50) |

The exact timer saves the wake-ups and spends the saving in the heap: twice a request it travels between the top and
the keepalive timers at the bottom. With two timers the kernel's heap holds only the connections that await something
within 2 s, and the keepalive heap is not touched at all. It costs one more timer, 40 bytes, in each connection.

## The heap's back pointers
On the full corvid-wan (`perf`, 6 workers, loaded phase), `TimerQueue::settle` still had 2.5% of the samples, most of
them at the store that tells a timer its new position. Each timer is inside a connection on another cold page. Positions now
lie in one small array, reached by a handle (709c7f9). `settle` fell to 1.0%, and the functions that handle the array
have 0.5%.
