# A warm-up stayed for good on a host that was away

**Found by** a tester of `discard`.

**How it showed.** After `discard` of a study, one host still had a run's folder.

**The cause.** The study removed its warm-up's folder, and with it the run's id, whether or not every host had answered.

**The fix.** The folder is then set aside, where `discard` finds it.

**The test.** `test_a_warm_up_on_a_host_that_was_away_is_discarded_with_the_study`.

**The cost.** That folder takes room until the user removes it.
