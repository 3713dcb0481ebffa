# A duel left a `resume` on two votes

**Showed as:** two `resume`s began together on three hosts. One host was lost half a second later, and the run had no majority.

**Found by:** the storm, in 1 of 11,000 seeds.

**Cause:** the hosts hung up on the loser. It called again, and was elected as soon as two had answered. One of those was lost before the third was voted in.

**Fix:** until it has led, a coordinator gives a host whose connection broke one second to answer again.

**Test:** `Coordinators.AResumeWhoseConnectionsAllBreakInItsElectionBeginsWithEveryHost`.

**Failed tries and cost:** an agent that dies during such an election delays it by that second.
