# One recovery left both copies of a pack on neighbours

**How it showed.** Twelve hosts survived the loss of any two neighbours, until the first recovery. After it, losing two failed the run with `both copies of`. Tests at 40 hosts found it.

**Cause.** There were three rules. New files went half way round the list, or to an idle host by another formula. A repair kept the hosts that read a pack, and shed the far copy.

**Fix.** `next_keeper` is the only rule. It is given the keepers so far, so a third copy is one more call, and a rack is one more term in its order.

**How far is far.** Half way would move copies whenever a host left or came back, since the middle moves. A quarter never needs a fetch for a pack that a new reader has, but survives only smaller racks. A third
was chosen. By arithmetic, a third of the packs that change readers then need one more fetch, in the background.

**Test.** `CopySchedules.NoThirdOfTheListHoldsEveryCopyAfterAnyRepairs`.

**Cost.** Two hosts may now share an idle partner, where each had its own.
