# `collect` called records gone that lay on hosts with another key

**Showed as.** It named no host.

**Found by:** a tester of the operator's tools.

**Cause.** Hosts' problems were listed only if none had the run.

**Fix.** Every report of a loss lists the hosts that could not be used, and why.

**Test.** `test_collect_names_the_hosts_that_it_lacks_and_takes_back_its_finding`.
