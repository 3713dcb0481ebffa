# Restoring from a few pieces

## Problem
A checkpoint can be restored under any plan, so a worker did not know whose piece held its ports. Every host fetched every
worker's network piece, and every worker read them all. On 128 hosts that made 16,000 connections in one recovery.

Three things kept a worker from reading less. It had to start before the first packet that the new offsets made due, on any
worker. It had to know of exits and cues that were too close for news to travel. And nothing said where a port was saved.

## Options
| option | outcome |
| --- | --- |
| Cut the files by fixed ranges of ports and guests | Several workers would write to each range, so there would be more files, and a reader would still need a list. Not built. |
| List every saved port in the manifest | Ten cells have half a million ports, and the manifest goes to every member. Not built. |
| A label for each piece, with at most 16 ranges that cover its ports and guests | Chosen. Ranges that cover too much only cost a needless read. |

The label also has the piece's news and its first packet's true time. That time less the new plan's greatest offset is early
enough for all, and the time in between is skipped as idle.

Ranges alone made a worker read its neighbours' pieces even under the same plan, since the two ports of a link have adjacent
numbers. So the label has a hash of the exact ports and offsets, and a worker with the same hash reads that piece alone.

`ManyHosts.EachRestoreFromAFewPieces` bounds the count: one piece under the same plan, and at most four when 12 hosts become 11.
