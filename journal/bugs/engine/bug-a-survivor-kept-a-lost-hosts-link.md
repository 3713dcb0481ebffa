# A survivor kept a lost host's link after the replay

**Showed as:** after a replay, a short pause of the stand-in's host broke a sound link, which costs a recovery.

**Found by:** the schedules of horizons. We first took it for the harness's impatience, and made it wait longer; it came back in plans with a tree.

**Cause:** a survivor set the lost host's link aside until the stand-in's first word. In a tree, a stand-in may have nothing to tell a peer for long. The next rehearsal then dropped the stand-in's link, and turned back to the dead one.
All that time, the survivor also kept a copy of each message for the dead link.

**Fix:** a stand-in tells every peer at once that it is there to stay.

**Test:** `Horizons.HoldInAnyOrder`.

**Cost:** one more byte on the wire for each peer in a replay.
