# `no majority` hid why the hosts could not join

**How it showed.** A large file of the scenario had changed, and no host had a copy. `resume` failed as `no majority: none of the hosts that answer has this
run's data`, which was false, and only a warning named the file. A changed program did the same.

**Found by:** a review of the fix for [hung joins](../files/bug-hung-join-held-up-the-start.md), which followed up an earlier report.

**Cause.** Refusals went to the reporter alone. To the leader such hosts were just absent.

**Fix.** The leader keeps each host's last refusal until it connects, and a run that fails for want of hosts gives them in its reason.

**Test.** `test_a_file_that_nobody_has_any_more_is_named` now looks in the summary's `reason`, and not in all that was printed.

**Tries at breaking:** a `resume` without a majority kept its saved figures and verified. Nothing was found.
