# Further cards

**Further cards were taken out before 0.16.0.** Commit 299ab9cb has the code.

## Problem
A guest had one link, so the usual cure for repair traffic, a network of its own, could not be tried. Guests, their access ports and their places in the routes all had one number.

## Who chooses the card
| Option | Outcome |
| --- | --- |
| Each card is a hidden guest | Not built. Placement, records, checkpoints and names would all have had to hide it. |
| The kernel tells the network which card it used | Not built. A packet's header has no spare byte, each record would need one too, and so a new format of segments. |
| The destination address decides both cards | Kept. All cards of a name form a subnet. The records have addresses already, so hops, audits and checkpoints needed no new field. |

The price is that a guest cannot route between its cards, and that one with no such card cannot reach the subnet at all. On Linux the latter depends on ARP settings, and a lab wants the networks apart.

## One inbox
A packet is handed to its guest as soon as its downlink knows when it will arrive. With two downlinks, that is not the order of arrival. Packets already waited for their instant where a link reorders, so a guest with cards does the same.
A guest with one card pays one test of a flag as it sends, and one comparison as it receives.

## Networks apart
Routes are searched block by block, in a tree that was rooted at the first guest. There is now a tree for each part that has cards. A tree routes the other parts' cards to some router of its own, where they have no way on, since no such packet exists.

## VMs
Linux gets a device for each card, and its own routes choose. Only `eth0` has the quick path by which the kernel tells for itself when its uplink is full. A further card asks the worker for each packet.

## Oracles
The plain model of queues took cards as more guests. It agreed with the engine on every packet of 40 drawn networks at the first try, on one to five hosts. A VM's Linux gives the same interfaces, sources and refusals as a process guest.
