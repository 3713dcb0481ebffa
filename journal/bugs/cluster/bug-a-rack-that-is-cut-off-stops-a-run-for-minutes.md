# A rack that was cut off stopped a run for minutes

**How it showed.** Three neighbouring hosts were cut off from the rest, and the coordinator reached all. On 20 hosts the run stood for 65 to 105 host timeouts, and on 40 for 200 or more. No result was wrong.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Each epoch finds one cut pair, so others of the rack stayed members. To fetch a file, such a host tried every member that had it, for a timeout each, and forgot that for the next file.
Meanwhile the cuts that had been found stopped being believed.

**Fix.** A restore reports the first member that it cannot call, and any other fetch the second. A host that did not answer is asked last from then on. A transfer that breaks off still goes on to
the next copy, since that may be the fault of a disk. All cuts that were found since the run last got further are believed for as long as any of them, even if their own time was up.

**Measured.** The next 100 virtual seconds with a timeout of 2 s, on a busy machine, twice each: 40 hosts took 39 and 43 s, where they had taken 403. 20 hosts took 27 and 32 s, where they had taken 185.
The search was six or seven epochs of one timeout each.

**Tests.** `CutOffAgentTest` counts the hosts that a real agent calls. `Schedules.ARackIsLeftOutThoughEachCutTakesLongerToFindThanOneIsBelieved` has the rest.

**Cost.** A cut that a restore would have got round by another copy now leaves a host out. The search is still one pair at a time, and is made again whenever the rack is tried again.

**Tries at breaking** (by a tester of the fix, model-run). Eighteen runs on three to eight real agents, on a busy machine: racks cut off both ways or one way, a rack or a pair cut before a `resume`, a crash after
the cut, and agents killed just after a worker. Each run went on within six timeouts, none left out more hosts than it had to, and all hosts were members again 12 timeouts after the cut was mended.

**Not tried.** Having every host call every other after the second cut would find them all in one timeout. It needs a new order and answer.
