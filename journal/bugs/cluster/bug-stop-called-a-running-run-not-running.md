# Stop called a running run not running

**Showed as:** after `resume` had taken a run back, `stop` exited with 0 and stopped nothing.

**Found by:** a tester of hosts, and a tester of the operator's tools (model-run).

**Cause:** a run that was taken back looked like one that had been stopped.

**Fix:** the ledger tells the two apart, and `stop` refuses the first with status 2.

**Test:** `Commands.ResumeTakesARunBackAtAnyInstantAndStopThenRefuses`.

**Failed tries and cost:** none.
