# A silent host slowed `resume`, and a cut failed it

**How it showed.** While `resume` read the logs of 26 epochs, a host was paused, and the run went on only after 26 timeouts. With the coordinator cut off for five timeouts instead,
it failed as `both copies of`, with every copy sound.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Each log was asked of the hosts in the same order, and one round without an answer was taken for its loss.

**Fix.** A host that does not answer is asked last from then on, by `collect` too. If a log is on no host that answers, `resume` tries the others for 12 timeouts.

**Tests.** `test_a_host_that_gives_no_log_is_asked_last_for_the_others` and `test_resume_waits_for_hosts_that_fall_silent_while_it_reads_their_logs`.

**Cost.** A `resume` whose last copy of a log goes during that reading may take 12 timeouts to say so.

**Tries at breaking** (by a tester of the fix, model-run). Read, and its tests run. A `resume` over lines of 2 and 4 Mbit/s with a third host down gave the right digest. Nothing was found.
