# The fate of a packet that a paused or dead guest loses

## The problem

A packet was recorded as delivered once it was handed to its guest. A guest that was off dropped it, and a paused one
kept only 1,024. With 5,000 datagrams sent to a paused guest and 5,000 to a dead one, the summary said 10,000 delivered
and the program got 1,024.

## Options

| Option | Outcome |
| --- | --- |
| The guest reports each loss when it happens | Not built. The record is written when the packet is handed over, before the guest runs. A packet held in a pause is lost only at a later kill, perhaps many saved intervals on, so saved records would have to be amended. |
| Work the fate out beforehand | Chosen. Kills and pauses are in the scenario, so the fate follows from them, the time of delivery, and a count of what the NIC holds. `guest::Reception` does that once for both kinds of guest, and the two copies of the limit went. |

## The format

The two fates are new values of a byte that drops already use, so the format stays 1. `verify` must still pass older
records, in which such packets are delivered. A mark in `run.json` was the first idea, but `collect` may write that file
afresh for old tapes. So `verify` objects to such a delivery only where the guest's records also have one of the new
fates. The outside checker always objects.

A dropped packet has no time of arrival in the records, so both can check only that a fitting outage had not ended when
it was sent.
