# Studies and `collect` decided by the text of a failure

**Showed as:** no wrong result was seen. But a study gave up its warm-ups for any `does not fit` that had the word "disk", which a guest's name can supply, and not for a full disk whose message lacked it.

**Found by:** reading the code against its rules.

**Cause:** the summary had only `reason`.

**Fix:** it also has a `cause`, for the three failures that another command acts on. Summaries of earlier releases get `lost_records` from their text as they are read.

**Test:** the existing tests of those three decisions, which now rest on `cause` alone.

**Failed tries and cost:** two uses of text stay. `collect` knows its own earlier warnings by their beginnings, since warnings are only text. A study finds which hosts a refused run has named in that run's log, since a refused run leaves no summary.
Each only chooses what to say or where to try again.
