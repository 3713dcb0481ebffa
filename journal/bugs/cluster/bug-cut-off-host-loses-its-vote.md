# A host that was cut off from one peer lost its vote

**How it showed.** host0 of three lost its link to host1, and then crashed. The run failed with `no majority`.

**Cause.** Only members voted, and host1 was no longer one. Of the two that were left, host0 broke the tie.

**Fix.** Every host that has promised an epoch votes in it. One that is cut off from a member is a witness: it gets no guests
and no copies, and syncs each ledger.

**Test.** `Schedules.AHostMayLoseOnePeerBeforeItCrashes`.

**Cost.** Commits wait for a witness's disk too, and its loss counts like that of any host without guests.

**Tries at breaking it.** Over 100,000 new schedules of cuts between pairs, restarts and rival coordinators, a third of which
ended with a witness, gave no second history and lost no commit. Nor did 18 such storms on three to five real agents. Asking
what would be left without each host found that a lone host could call too much saved, which is a bug of its own. With orders
doubled and reordered as well, which a connection cannot do, two schedules in about 4,000 broke the model's audit of packs;
[a doubled hold](bug-doubled-hold-rewrote-a-checkpoint.md) was the cause.
