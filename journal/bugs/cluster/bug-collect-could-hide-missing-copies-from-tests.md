# `collect` could hide missing copies from the tests

**Found by** the author of `collect`'s repair, and audited by a tester of ended runs and studies.

**How it showed.** It did not. Many tests use `collect` to confirm that a run has left two copies, and `collect` had begun to make the missing ones first.

**The cause.** The tests' witness also mended.

**The fix.** An end-to-end test fails if a command has made a copy again, unless the test says that it expects so. Of about 1,050 tests that were run with that rule, 19 had a repair, each after damage of its own making. The same rule was tried on 95 schedules, and 6 had such a repair. There it is kept only in those that count copies, since random faults may rightly leave work for `collect`.

**The test.** Those 19 fail without `expects_repairs`.

**The cost.** None.
