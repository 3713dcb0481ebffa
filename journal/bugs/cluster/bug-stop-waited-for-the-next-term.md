# Stop waited for a run that had been resumed

**Showed as:** a `stop` that was suspended while someone gave `resume --detach` then waited for the whole run.

**Found by:** a tester of recovery (model-run).

**Cause:** it took up the newer term, and had no deadline.

**Fix:** `stop` is about the term that it first found. It fails if a later one has begun.

**Test:** `Commands.AStopThatIsSuspendedNeitherAwaitsNorEndsTheNextTerm`.

**Failed tries and cost:** none.
