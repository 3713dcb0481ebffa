# One host whose workers kept dying used up the run's tries

**How it showed.** A large host's workers were killed as they started, beside two sound but slower spares. The run failed as `workers keep dying`.

**Found by:** a tester of the cluster under faults.

**Cause.** The third death left the host out, but it was back within seconds, while the spares still repeated lost work. Only `shown_until` counted
as progress, so its next death was the fourth.

**Fix.** A newer checkpoint counts as progress too. And until there is progress, a death on the host that was left out only leaves it out again.
A guest that kills its worker on any host still ends the run, since the checkpoint cannot pass it.

**Test.** `test_a_host_whose_workers_keep_dying_does_not_end_the_run_by_returning`.

**Cost.** Such a host costs three recoveries each time that it is taken back.

**Tries at breaking:** with every worker of five hosts killed as it started, the run failed after four deaths, and `resume` had the right digest. With only one host's, it completed.
The last host that could have guests was [left out again and again](bug-hosts-without-guests-were-misjudged.md).
