# A host that was told twice to hold wrote its checkpoint twice

**How it showed.** Seeded storms with doubled and reordered orders failed the audit of packs in 2 of about 4,000 schedules, and
then stopped at "a checkpoint builds on a pack that the last one does not have". TLS doubles nothing, so no real run could.

**Cause.** In each of three that were traced, a second copy of a `Hold` came after its round had ended, and then one of its
`EndHold`. The host wrote the checkpoint again, with other packs than the ledger named. Agents had the same logic as the model.

**Fix.** A host obeys each round once. Agents and modelled hosts share that rule, `HoldRounds`.

**Test.** `Schedules.AHoldThatComesAgainDoesNotRewriteItsCheckpoint`. No test doubles an order to a real agent.

**Failed tries and cost.** None.

**Tries at breaking it.** Real agents were patched to take every `Hold` and `EndHold` twice, and again once the checkpoint was
written. Runs on 2 and 3 hosts, and on 4 with a crash, verified and had the undisturbed digest.

**Another of the kind.** 20,000 new storms of cuts, restarts and rivals broke no audit of packs, but at least three broke that of records. A second copy of a `Prepare` stopped the host's workers, and a second `Start`
then had them record the same time again. A real agent would have refused to make its log twice, but would have stopped its workers too. An epoch is now begun once on each connection, and all 20,000 pass.
`Schedules.APrepareThatComesAgainDoesNotStartTheWorkersAgain` has it.
