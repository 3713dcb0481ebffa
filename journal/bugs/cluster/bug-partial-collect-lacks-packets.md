# What `collect` showed of partly lost records lacked the last packets

**How it showed.** Both copies of a log were spoilt part of the way in. `collect` rightly failed, and said how far the records reach. `verify` then failed that folder:
the packets that were in flight at the cut had no record.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `ResultsWriter` lowered the shown point to where every guest's tape reaches, but not to where every packet sent before it has its fate, as a commit does.

**Fix.** If a log is lost, or a folder's tapes are shorter than its manifest says, `fates_known_until` reads the tapes as any reader would, and counts each interval's
sends against their fates. What is shown stops at the first interval that lacks one.

**Not taken.** The segments' counts of unresolved packets: epochs overlap, and each needs its checkpoint's counts to start from. Nor the manifest's `lag`, since the lost
segments may have had a longer one.

**Tests.** `test_what_collect_shows_of_a_log_that_is_partly_lost_verifies` and the one after it. By hand, each of the six logs of a run with a recovery and a pause was cut
at three places, with each level of `trace`, and all 54 folders verified.

**Cost.** `collect` and `resume` decode the whole trace once more, on one thread, after such damage.

**Tries at breaking:** by a tester of the fix, model-run. None broke it. A run had loss, duplicates, reordering, fragments, broadcasts, unroutable packets, a pause, a kill
and a partition. Both copies of a log were cut at six places, and collected into a new folder, a sound one, and one with cut tapes. All 18 verified. The sound folder
kept all that it showed, no output was cut, and `collect` exited with 0 only when it had gathered the whole run. With the logs put back, each came out as the undamaged run.
