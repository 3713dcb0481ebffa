# Shutting a whole cluster down left its run on two votes

**Showed as:** all seven agents had SIGTERM, five were released, and the run had no majority when six came back.

**Found by:** a tester of the cluster (model-run).

**Cause:** hosts were drained onto others that were leaving too.

**Fix:** no host leaves while all of a run's hosts have asked to. A host that had left also counts again only from its next vote.

**Test:** `Departures.OfAllAtOnceLeaveTheRunItsVoters`.

**Failed tries and cost:** every agent then stays until it is killed, where two did. Hosts that are shut down one after another still leave down to two, since that is also how hosts are retired.

**Still open:** if the lower of those two then stays down, the run waits, though all the others are back. `collect` gets everything, and `resume --as-new-run` goes on. Three ways were weighed on paper, and each breaks a promise:

- If the hosts that had left could vote, there would be two quorums. The lower host may have gone on alone by the tie rule, and saved more with an added host.
- Without the tie rule, the loss of either of two hosts would stop the run.
- If SIGTERM left three votes, an agent that the run can spare would never exit.

`test_a_run_goes_on_without_its_first_host_after_a_shutdown_host_by_host` is its expected failure.
