# A repeat from time 0 removed the only way on

**How it showed.** One of three hosts was away, and the other copy of its piece of the checkpoint had rotted. `resume` gave the checkpoint up, and the hosts removed it. A folder of the host that a guest had
listed before the checkpoint had changed since, so the repeat failed, and so did every `resume`, with the host back too. From the checkpoint the run would have completed, as it did without the rot.

**Found by:** a tester of [the fix that brought the repeat](bug-a-damaged-last-copy-lost-the-run.md) (model-run).

**Cause.** A piece that nobody claimed was waited for, but one whose reachable copies were damaged was not. And the wait asked for the ledger's members, of which the absent host is none after one commit.

**Fix.** A checkpoint is given up only once every host of the cluster file has been asked. Until then the run waits, and fails with `both copies of`. It goes on when the host is back, or from time 0 when the cluster
file leaves it out. `resume --as-new-run` need not wait, since the old run keeps its files.

**Tests.** `test_a_checkpoint_is_kept_while_a_host_that_may_have_its_pieces_is_away` and the test after it. Two tests of the first fix killed a host for good, and now restart it.

**Cost.** Rot and the loss of a host together need a `resume`, where the repeat would mostly have succeeded by itself.

**Tries at breaking:** by a tester of the fix, model-run. None worked. With every piece rotten, runs on two to four hosts gave the plain run's digest, also with a spare, or with a host that came 3 s late.
So did eight new runs on one or two of four hosts, seven of them from time 0.
