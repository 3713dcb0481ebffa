# Two sound hosts of three waited for the third

**Found by** a tester of histories, who gave this known issue its case.

**How it showed.** A detached run gave up `host2`. Then `host0` died and `host2` returned. Neither the hosts, nor `stop`, nor `resume` found a majority.

**Cause.** The voters had shrunk to two, and the lower-numbered one broke their tie.

**Fix.** A deputy's ledger lists the other members as absentees, which break that tie. See [the decision](../../decisions/cluster/two-voters-of-three-hosts.md).

**Test.** `TwoVoters.*`, `Quorums.OfTwoVotersAndTheirAbsenteesOverlapAndIncludeEveryMajorityWithAVoter` and `test_two_sound_hosts_of_three_go_on_without_the_third`.

**Cost.** The hosts' data has format 13. A deputy on the lower-numbered of the last two voters no longer goes on alone, unless the other hosts have been drained.
