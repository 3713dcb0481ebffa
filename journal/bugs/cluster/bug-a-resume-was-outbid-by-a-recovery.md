# A `resume` was outbid by the recovery that it had caused

**Showed as:** with no fault, `resume --detach` beside a live `run` failed with "another coordinator has taken over the run".

**Found by:** the storm, at seed 220742 of 0.12.0.

**Cause:** the `resume` won its election, and the hosts hung up on the first coordinator. That one had heard of no rival. It called the hosts again, and bid higher while the `resume` was still making its plan.
[Skipping an epoch's number](bug-a-resume-lost-to-the-coordinator-that-it-stopped.md) covers only one such election.

**Fix:** a command that has committed nothing, and is outbid by the very coordinator whose ledger it came to take over, surveys the hosts and bids again, up to five times.

**Test:** `Coordinators.AResumeTriesAgainIfTheOneThatItReplacesOutbidsIt`.

**Not taken:** having the first give way to any live promise that it meets. Both can then end, each on a different host's word. Two commands that start together still do not retry against each other.
