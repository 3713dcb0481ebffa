# A stand-in's skip overtook a packet between two other hosts

**Showed as:** a worker ended with "a packet came from another worker too late", in about one run of 30 of a test that replays hosts.

**Found by:** CI, once [held packets](../../decisions/network/holding-packets.md) had changed that test's plan. The mistake was older.

**Cause:** a stand-in skips idle time up to the others' clocks, as it has been fed all of its own packets. It then told its peers of that skip. One
of them could follow it while a third host's packet was still on its way.

**Fix:** a relay tells of no skip that it made in that way, beyond what the others have agreed on.

**Test:** `Relays.KeepAStandInsFirstSkipsToItself`. The test of replays then passed 300 times in 300.

**Failed tries and cost:** none.
