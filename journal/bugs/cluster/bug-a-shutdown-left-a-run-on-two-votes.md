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

**The first was then built,** for 0.14.0: a host that had left and is back counted in elections, and in the commit of the new voters. In a seeded schedule `host2` left, and came back beside `host1`, behind a partition.
On the other side the first coordinator went on with `host0` by the tie, and a host was added there. A `resume` on `host1` and `host2` won too. In four seeds of four both then saved at once, each about 3 s more in the next 10 s.
That breaks the promise of one coordinator, so it was taken out. `{host0}` and `{host1, host2}` share no host, so any rule can make a quorum of only one of them. Choosing the second would let a host that was retired for good block a run of two.

`test_a_run_goes_on_without_its_first_host_after_a_shutdown_host_by_host` is its expected failure.
