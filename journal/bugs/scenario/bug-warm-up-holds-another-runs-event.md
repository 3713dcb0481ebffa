# A shared warm-up could hold another run's link event

**How it showed.** A study's run with no loss lost 2,121 packets.

**Cause.** A packet meets the state that a link has when it starts to be sent, which is worked out as it joins the queue.
The outline's bound on that left out each packet's 38 bytes of overhead, so it was nearly three times too short for small
packets.

**Fix.** The bound counts them. It is also only a plan: each network piece records the latest instant that any packet's way
has consulted, and a run adopts no warm-up that looked past the point where the two scenarios part.

**Test.** `Backlogs.OfSmallPacketsEndAWarmUpInTime` shows both a checkpoint that serves and one that says it does not.
`BackloggedSites.GoOnFromAnotherRunsWarmUpAsTheyWouldHave` is seeded.

**Cost.** Warm-ups end earlier where slow links have queues in bytes.

**Tries at breaking it.** With the old bound, `OfSmallPacketsEndAWarmUpInTime` fails, though the seeded test does not.
`test_a_warm_up_that_looked_further_ahead_than_was_planned_is_not_adopted` makes a plan wrong by swapping a warm-up's setup,
and fails without the refusal.
