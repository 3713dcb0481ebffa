# `discard` took a half upgraded run for stopped

**Found by** a tester of ended runs and studies.

**How it showed.** One of a detached run's two hosts was upgraded, and the other went on alone. The new `discard` removed the first host's copy and marked the folder discarded, where 0.17.0 had refused.

**The cause.** Upgraded hosts had begun to count as out of the run, and half of the voters were taken for enough to stop it. The other host spoke an earlier wire, so nobody saw it at work.

**The fix.** Upgraded hosts stop a run only if over half of its voters are out of it.

**The test.** `test_discard_refuses_while_a_host_that_was_not_upgraded_may_go_on_alone`.

**The cost.** If the other half is gone for good, `discard` needs a cluster file that leaves it out.
