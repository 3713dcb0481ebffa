# A lost host ran on past its stand-in's feed

**Showed as.** `SparseHosts.AreReplayedWithoutCreepingThroughIdleTime` failed now and then with `the replayed workers left out a packet`. In a run, all guests would have gone back to the checkpoint. No result could be wrong.

**Wrong guesses.** We blamed the least of the fellows' views, and then the rule for heeding skips. The first mended a part of it. The second mended another bug, in which a stand-in crept through a skip.

**Cause.** A stand-in assumed that the lost workers had done nothing later than 500 ms after the least clock in its feeds. But survivors turn to it one by one, and each went on sending to the old host too, in case the replay was called off.
So one survivor could feed just before it agreed to a long skip, and then tell the old host that it had. That host ran on, hours later in virtual time, and sent packets to a survivor that had yet to turn away.
The stand-in was accused as soon as it showed the skip's end, before it could repeat them. After two such skips it could also have heeded the second too early. It takes an old host that still runs, which is so in this test and rare elsewhere.

**Fix.** What a survivor would send to the old host now waits until the replay is called off. So that host stops within 100 ms of the feed's clock, and no later skip can leave out a packet.
One lost host may still pass on another's later packets, so the end of the loss goes by the latest clock in any feed.

With a random pause of up to 20 ms between the feeds, the old code was accused in three passes of four over the test's seeds.

**Tests.** `AStandIn.*` and `AHostThatHasAStandIn.HearsNoLaterClockUntilThatIsCalledOff`.
