# `collect` called a ledger saved that only one host had

**How it showed.** With `cpu: measured`, power failed while a checkpoint's ledger was being synced. `collect` said 11.1 s were
saved; after one host's loss 4.9 s were left, and the folder could not be resumed.

**Cause.** It took the newest ledger of any host.

**Fix.** It passes over a ledger if a voter that answers has only the one before it, and no majority has it. The folder overrides
that if it shows that the ledger was committed.

**Tests.** `Schedules.OnlyALedgerThatAVoterLacksIsTakenForUncommitted`, and
`test_collect_shows_nothing_of_a_ledger_that_only_one_host_has`.

**Rejected.** Demanding proof of the commit. The last ledger has none unless every voter answers, so one lost host would hide
a completed run's end. If the voters that lack a ledger are all out of reach, nothing tells it from a committed one.
