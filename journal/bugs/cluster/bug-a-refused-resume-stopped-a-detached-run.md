# A refused resume stopped a detached run

**Showed as:** `resume` with a bad flag, or from a machine that reached one host of three, failed and yet stopped the run.

**Found by:** a tester of hosts, and a tester of the operator's tools (model-run).

**Cause:** `resume` began with a `stop`, and any one host passed that on to the others.

**Fix:** `resume` takes the run by an election, as any second coordinator does, and its first ledger ends the hosts' custody. An agent turns deputies away while it serves a
command. `stop` too changes nothing without a majority.

**Test:** `Commands.ThatAreRefusedOrFindNoMajorityLeaveADetachedRunAlone` and `Commands.ResumeTakesARunBackAtAnyInstantAndStopThenRefuses`.

**Failed tries and cost:** `resume` of a running run now repeats the work since its last checkpoint, unless `stop` comes first.
