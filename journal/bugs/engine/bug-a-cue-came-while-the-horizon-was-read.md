# A cue from afar let a worker pass its horizon

**Showed as:** with three agents on one core and many cues, most runs failed with "workers keep dying".

**Found by:** a tester of news between hosts, on 0.15.0.

**Cause:** a worker may run a round trip past its own next event. A packet that had come since voided that, but a cue did not. So the cue gave it an earlier event, and the answer to that came before the horizon.

**Fix:** the pacer keeps the version of the news that its worker has read, as it keeps the stamp of packets. The next event counts only if neither has changed.

**Test:** `QuietWorkers.LetNoneGoByItsNextEventWhileItHasNewsToRead`.

**Cost:** one more load for each horizon, from a cache line that it reads anyway.
