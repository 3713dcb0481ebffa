# What `collect` shows of partly lost records lacks the last packets (open)

**How it showed.** Both copies of a log were spoilt part of the way in. `collect` rightly failed, and said how far the records reach. `verify` then failed that folder:
the packets that were in flight at the cut have no record.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** `ResultsWriter::advance` lowers the shown point to where every guest's tape reaches, but not to where every packet sent before it has its fate, as a commit does.

**Fix.** None was built. The segments' counts of unresolved packets would give the point, but epochs overlap, and each needs its checkpoint's counts to start from.
Going back by the manifest's `lag` is not enough, since the lost segments may have had a longer one.

**Test.** `test_what_collect_shows_of_a_log_that_is_partly_lost_verifies` is expected to fail.
