# Racks, switches and ports as the targets of events

Someone who studied a store's repair could not say "a rack". They wrote `count` and `{{index * racks}}`, which cannot draw one, and `partition: [db0, db]` told them that db0 was on two sides.
There was no way to fail a switch, or to block one service between two machines.

## Racks

`{at: ROUTER}` becomes a list of guests as the scenario is read, so nothing after the reader knows of racks. The events as drawn name the guests, and so `shrink` can narrow a rack to the one that matters.

- **Which routers a draw takes.** A draw among all of a fabric's routers would often take a spine, and kill nobody. So it takes only routers that have guests. Clients share racks with servers, so `among` was added, which filters both the draw and its guests.
- **Tiers.** `dc.leaves` and `dc.spines` were suggested. A fat tree would need three more such words, and imported graphs have none. A `*` at the end of a name serves all.
- **Two sides that name one guest.** The first idea was that a guest's own name beats everything. But `[{at: leaf0}, [db, client]]` plainly means the rack against the rest, even if the client is in it. So a router beats a name, and a name beats a group.
  All that was accepted before keeps its meaning and its draws.

## A switch

| Option | Why not, or why |
| --- | --- |
| Rewrite it as `link` and `guest` events with `down` | The latest change decides a setting. So a link event with `down: false` would have raised a link of a dead switch, and a switch that came back would have mended a cut cable. |
| Give routers a state in the engine | Every hop would look at it, and routes, background traffic, `verify` and the hops would each need a second rule. |
| **A layer of its own in each link's and each guest's settings** | The reader folds it into the links' changes, so the engine is as it was. |

A test holds a failed leaf against the same fault written link by link, with full queues and background traffic, and the two traces are equal. Another works out each packet's fate from its time and its ends.

## Ports

A packet is dropped if either of its ports is listed. Matching only the destination would have let a server's replies through, unless the partition kept track of connections.

Only a datagram's first fragment has ports. Dropping the others too would need a table of datagrams under way, in checkpoints and in the replay of hops. A switch's filter keeps none either, and the datagram is lost all the same. So only the first is dropped.

The ports are read from the header only if the scenario has a partition. A run with none takes the same branch as before where a packet leaves its guest, and one test fewer where a packet that has waited arrives.
