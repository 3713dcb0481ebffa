# After two replays in a row, a run could stand still for ever

**How it showed.** `AnyPlan.GivesTheSameResultIfHostsAreReplayed/25` hung in 28 of 350 runs. Every worker waited for its horizon, and every relay was idle.

**Found by:** CI.

**Cause.** Once a relay has told a peer of a skip, it holds back the clocks within that skip, since they say nothing new. But a stand-in takes no skip from others until it is 500 ms past the loss.
A relay that had fed one knew this, and worked out for how long. If that relay's own host was then replayed, its successor did not know. It told of a skip, and held back the clocks for which the first stand-in waited.

**Fix.** Each message says whether its sender heeds skips. A relay now counts only on what the peer itself has said.

**Test.** `Relays.TellAStandInThoseClocksThoughTheyBeganAfterIt` has no threads. Seed 25 then passed 595 times of 595, and the two tests of replays passed 1,700 times each on random seeds.

**Not explained.** One of the 516 runs that first showed the hang failed instead, and its output was not kept. That has not come again, with the fix or without it. We guessed at a folder that a killed run had left, but a run with one passes.

A seeded schedule had also hung once, on a build that was never released. It has no real relay, so this was not its cause. Another 151 seeds of it passed.
