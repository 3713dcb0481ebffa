# A short pause of a host lost `when` events

**Showed as:** one of two hosts was paused for 2 s. The run completed with no recovery, but 6 to 9 of its 200 `when` events never happened, and `verify` passed.

**Found by:** a tester of timekeeping, on 0.15.0.

**Cause:** the pause began a rehearsal. The last message of the feed read the news afresh and noted it as told, but only the stand-in got that message. When the old host went on, it never heard what had been posted during the feed.

**Fix:** the feed tells the stand-in from a blank record, and leaves that of the old link as it was. Later messages go through both links, and start from the old link's record. Live moves and the replay of a rack use the same feed. `verify` now fails a complete run in which a guest has noted nothing of a cue that the output gives.

**Test:** `Relays.TellAHostThatGoesOnTheNewsThatCameWhileItsStandInWasFed` and `Audit.FailsOnACueWhoseEventNeverReachedItsGuest`.

**Cost:** a stand-in may hear some news twice. `verify` reads the output of a run with cues once more. It cannot judge an event in the last 200 ms, a `corrupt`, or an `exec` in a guest that may be paused, since those may rightly leave no note. Nor does it see a lost cue that changes only links between routers.
