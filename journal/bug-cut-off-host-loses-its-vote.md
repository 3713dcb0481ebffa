# A host that was cut off from one peer lost its vote

**How it showed.** host0 of three lost its link to host1, and then crashed. The run failed with `no majority`.

**Cause.** Only members voted, and host1 was no longer one. Of the two that were left, host0 broke the tie.

**Fix.** Every host that has promised an epoch votes in it. One that is cut off from a member is a witness: it gets no guests
and no copies, and syncs each ledger.

**Test.** `Schedules.AHostMayLoseOnePeerBeforeItCrashes`.

**Cost.** Commits wait for a witness's disk too, and its loss counts like that of any host without guests.
