# The simulator grants horizons

## Problem
A guest must never see a time that the simulator has not reached, however suddenly the simulator slows down. An incast
can make a network simulator fifty times slower within a millisecond, so whatever couples the two clocks is tested hardest
exactly when the experiment is most interesting.

## The three known ways
None of the three systems was run here. The comparison rests on how each controls the clock, and on arithmetic.

| way | how it holds guests back | what goes wrong for us |
| --- | --- | --- |
| TimeSync | Watches the simulator's recent speed and sets each guest's clock rate to match. | A rate is a forecast. If the simulator slows from 3x to 50x and the rate is corrected 5 ms later, guests have gained 5/3 - 5/50 = 1.6 ms on it: over thirty round trips of our data centre. There is no bound. |
| Time jails | One dilation factor for all hosts in each epoch, changed when load is seen to be too high. | It also reacts after the fact, and hosts change factor at slightly different moments. Guests run on real CPU time, so no two runs are alike, and a crash cannot be repeated away. |
| Fixed slices (SliceTime) | Everyone runs one slice, then meets at a barrier. | The bound holds. But every arrival is rounded to a slice, every guest is visited in every slice, and idle time costs as much as busy time. At 100 µs, 40 hosts need 10,000 global rounds a simulated second, at 3 ms or more each. |

## Choice
The simulator gives a guest the time up to its horizon: the first instant at which a packet that it has not been handed
could arrive. The guest's clock moves only inside such a grant. This keeps the slices' hard bound and drops their costs:
a guest with nothing to do gets no grant, and a packet arrives on its nanosecond.

Two rules make the place where a grant ends invisible. A guest's kernel handles each packet and timer at its own instant,
even inside the 500 ns that a call costs; and the queue of its uplink is its own, since a full queue must block it at once.

A window is kept as an option, and is a grid in virtual time: a packet is delivered at the next grid point, and guests run
from one point to the next. The grid restarts every 100 ms. Without that, a guest stopped for a checkpoint between two
points would break the promise that its shard had already made.

## How we know that it holds
- The worker checks every grant and every delivery, in release builds too, and stops the run on a breach.
- `tests/engine/any_plan_test.cpp` runs 40 random networks under several plans each and compares all that every guest saw.
- `tests/e2e/test_timing.py` checks round trips, retransmission times and horizons from inside real programs.
