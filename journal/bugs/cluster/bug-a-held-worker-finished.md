# A drain or Ctrl-C in the last 100 ms hung the run

**Showed as.** About one such run in four never ended.

**Found by:** a tester of recoveries.

**Cause.** A worker that had answered `Hold` could still finish. The others were told to stay at a checkpoint that needed it.

**Fix.** A held worker does not finish. A host also waits for its workers' answers to the present round, where it could count those to one that was called off; that was only read.

**Test.** `AHeldWorker.DoesNotFinishThoughItHasNothingLeftToDo`.
