# A state was lent to hosts that could not reach it

**Showed as:** runs on one side of a cut failed with "both copies are gone or damaged", since their warm-up lay on the other.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** the coordinator reached both sides, and planned the loans by its own view.

**Fix:** each host is asked whether it reaches the lenders that it is to use. The loans are planned again without the ways that are cut, and the run begins at time 0 if two hosts cannot get each file. A first version tried every pair of host and lender, which grows with the square of the cluster. A lender that dies between the question and the fetch can still fail the run.

**Tests:** `test_a_state_is_lent_only_to_hosts_that_reach_it`.

**Cost:** one inquiry for each way that is used, and none where the hosts have the files already.
