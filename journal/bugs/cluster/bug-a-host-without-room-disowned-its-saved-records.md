# `collect` failed beside a host that had returned without room

**Found by** a tester of histories of commands, as a lead. A seeded schedule then showed it.

**How it showed.** Of two hosts, one went on alone. The other returned with little room, and the first was lost just then. `collect` failed, and called 2 s lost that had never been saved.

**Cause.** A host that must first prune gets the lone host's ledger before its logs. `collect` cut a ledger back to its saved part only if that had a single member.

**Fix.** It also does so if a member is silent, and the hosts that answer lack one of the ledger's logs.

**Not taken.** Withholding that ledger. The host can prune only after a commit, and may have no room for the logs until then.

**Wrong guess.** That a full disk would be enough to show it. 250 such seeds did not, since the host must have large old checkpoints, and the run none.

**Test.** `Saving.CollectGetsAllThatWasSavedFromAHostThatHasJustReturnedToALoneOne`.

**Cost.** None.
