# A summary was saved past the end

**Found by:** a tester of the fixes to the operator's tools and to room.

**How it showed.** A detached run failed for room at its end, and `resume` completed it. `verify` then failed, since `saved_until_ns` was 30.6 s and the run had ended at 1.6 s. It came in two of about 250 tries.

**Cause.** Idle workers run past the end, and a host that coordinates announced that instant as saved. `attach` copied its last line into `progress.jsonl`, and `resume` took that for a promise which nothing may lower.

**Fix.** Once the folder's records reach the run's end, the summary says no more than that.

**Test.** `ASummary.KeepsWhatWasAnnouncedAsSavedButNotPastTheEnd`.

**Cost.** None. The lines of `progress.jsonl` keep the later instant.
