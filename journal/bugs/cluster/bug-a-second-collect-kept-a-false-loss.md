# A whole `collect` kept the failure of an earlier one

**Showed as.** It exited with 0, and the summary still said that records were gone.

**Found by:** a tester of the operator's tools.

**Cause.** A status other than `running` was left alone.

**Fix.** `collect` takes back its own findings before it looks again.

**Test.** `test_collect_names_the_hosts_that_it_lacks_and_takes_back_its_finding`.
