# Killing the leader

## The problem
A study of etcd's failover needed two runs for each point: one to see who leads, and one to kill it. For ten kills in a
row it needed eleven. An event must be able to choose its guest from what has happened, and still repeat on any hosts.

## Options
- The coordinator reads the output and sends an order. It sees output only once it is saved, and it may die, so the
  workers would have to stop and wait for it at each event.
- Hold every worker at the event, as for a checkpoint, and agree there. That costs a round of all hosts for each event.
- Send it as news. Exits already reach every worker within 100 ms of virtual time, riding on the clocks' messages.

We built only the third. For each pick, the latest matching line is a maximum, so it can be merged in any order and passed
on by anyone. It needs no new message and no waiting. The price is that lines of the last 100 ms do not count.

## What it forced
Guests' events had been merged when the scenario was read. Whether two kills overlap now depends on the picks, so guests
count their holds as they go.

We assumed that nothing looks past the horizon. Two things do. A downlink works out a packet's arrival when the packet joins
its queue, and that may be far ahead. And the fate of a packet for a paused guest depends on whether the pause ends in a
kill. Either would have made a fate depend on how early some worker heard the news. So packets for a guest that may be
picked wait in the forwarder until they are due, and their fate goes by the picks up to that instant. At first, a packet that a
paused guest's NIC held therefore counted as delivered if a later pick killed the guest, which the audit rightly called a
wrong fate. Saved records cannot be amended, and refusing such scenarios would fail random schedules on some seeds. So an
open pick is now assumed to hit, and the NIC really drops those packets. The record is then always true. The price is that a
paused candidate that is spared loses up to 1,024 packets that it would have kept.

## Not recorded
Who was picked is not in the records. It follows from the output, which is, and the summary, the report and `verify` work it
out with the same matcher. That needed no new kind of record, and `verify` thereby checks the workers: if they had killed
another guest, the packets' fates would not fit.
