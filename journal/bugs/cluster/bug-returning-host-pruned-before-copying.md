# A host that returned to a lone one gave up its checkpoint before it had the newer one

**How it showed.** Of two hosts, `host1` came back after `host0` had gone on alone. If `host0` was lost while `host1` was still
copying, not even `resume --as-new-run` could go on from what had been saved.

**Cause.** The epoch's first ledger was committed at once, and every member was then told to prune.

**A wrong guess.** Putting off the pruning is not enough. By accepting the ledger the host has already given up its own, which
is all that names its old checkpoint.

**Fix.** If the inherited ledger had one member, or shows more than is saved, the epoch's first ledger is withheld until every
file is on two members. The old voters stay in force meanwhile, which loses nothing: the run depended on the lone host anyway.
If the returning disk has no room for both checkpoints, the ledger is sent after all, since there is no other way to two copies.

**Test.** `RoomSchedules.AHostThatReturnsToALoneOneAlwaysHasAllThatItsLedgerNames` checks that after every event.

**Cost.** Nothing more is shown while the returning host copies.

**Tries at breaking it.** On real agents, the returning host's write or sync of the lone host's log hung or failed. It was left out again, and the run
completed with the right digest. When the lone host and the coordinator were killed during the hang, `resume --as-new-run` from the returning host did too.
