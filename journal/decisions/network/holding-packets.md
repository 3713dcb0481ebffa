# Ports hold the packets that an event may reach

## The problem
A port worked out a packet's departure as it joined, and passed it on at once. Its route and its partitions were fixed even sooner, as it was
written. So a kill, a cut or a partition leaked for as long as a queue took to drain, which was 3.3 s at 1 Mbit/s. Equal digests could not show it,
and an earlier model had copied the engine's rules.

## The rule
We wrote [the rule](../../../docs/packets.md) for each event, and a plain model of it with one clock and real queues. These were choices:

- A packet that has begun to be sent survives its link's going down, as the manual had promised. It does not survive its sender's power loss.
- A guest does not notice that its link is down. If it dropped its packets at once, nothing would pace a sender.
- A partition goes by when a packet would have left had it done all its waiting in its guest. Judging at every port would have made them all wait
  for cues. Judging at the arrival would have dropped packets that were on the wire.

## The mechanism
| Option | Why, or why not |
| --- | --- |
| Call packets back | Not built. They may be on another host, or have delayed others there. |
| Hold every packet at every port that has events | Not built. It costs an event for each hop, even hours from the event. |
| Hold a packet only if a change is due before it has left, or a cue is open | Chosen. A port with no events is the case in which that is never so. |

A port lets go 1 ns before the last bit leaves, so its lookahead is its latency and 1 ns. The planner caps the shift of ports that need cues, as if
they were guests. Cued routes need only the cues of `reconverge` ago, so the default of 50 ms costs most paths no lookahead.

## What went wrong on the way
- A state could hold packets at a port that had no events in the run that went on from it, and so too little lookahead. Such a state now says that
  it has foreseen the port's first event.
- `hops` must replay earlier releases' records by their rules, so their port lives on in `records/analysis/earlier`. One of 99 networks from 0.9.0
  showed that it drew for reordering even for a lost packet.
- The model differed on 2 of the first 1,000 networks. It took a partition's packets off the wire, where the engine lets them reach the first router,
  and so hold back others after a fall in latency. The rule had been silent, and now says the latter.
- It then agreed on all 1,000, and on 300 with VMs. The digest held on 2, 3 and 5 hosts, through 125 recoveries, and in 250 runs that were offered a
  state from other events.

## Cost
128 guests sent 415,000 datagrams in a fat tree of 8, on one core of a busy machine. These are seconds of user time, the median of three. The second
column has all the other changes since 0.9.0 too. The cost in lookahead on many hosts was not measured.

| Events | 0.9.0 | After |
| --- | --- | --- |
| None, with the same digest | 1.48 | 1.77 |
| Ten cuts and ten kills, by `at` | 1.64 | 1.60 |
| A kill of all and a cut, by a `when` that never comes | 1.60 | 1.98 |

## What is left
A run that ends early still drains its queues under the later partitions and changes of links, so a packet can be called dropped by an event that never
happened. No guest sees it. Ports apply those before anyone knows of the end. A reader could mend it if a drop's record had its instant.
A kill waits for its instant, and so does nothing after the end.
