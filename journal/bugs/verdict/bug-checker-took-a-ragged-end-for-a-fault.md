# The checker took a killed coordinator's last writes for a broken promise

**How it showed.** `test_promises_hold[power_lost_everywhere-0]` failed once under load: three requests were "served but not asked". The servers' output reached 1.6 s, and the clients' 1.5 s.

**Found by:** a run of the tests on a busy machine (model-run).

**Cause.** The checker was wrong. The coordinator appends newly saved output to one guest's file after another, and only then says so in the summary. No system can append to many files at once, so a kill
can leave them uneven. All that they hold is saved, and `resume` or `collect` writes the rest. The check of each guest's own output allowed for that; the one that compares clients with servers did not.

Killing a real coordinator that was held in its write to one guest's `stdout` gave the same complaint for two guests of three. After `resume`, the checker found nothing.

**Fix.** A line whose counterpart is missing is excused only if the summary still says `running`, the other guest's file has all that the summary calls saved, and the counterpart is in the rest of that guest's
records, with the right values.

**Test.** `test_only_a_killed_coordinator_may_have_shown_some_guests_more_than_others` plants uneven files, both ways round. They pass only if all three conditions hold.

**Tries at breaking** (by a tester of the fix, model-run). The verdict: the old check was wrong. What is promised is that all that is shown is saved, not that a killed coordinator leaves every file at one
instant. But the excuse was too wide. Of six violations, each planted on both sides of uneven files, it let three of the twelve pass: a request that was served with another size than the unshown line asked for,
and, on either side, an unshown line that came after its own effect. The old check had refused those along with the sound case. Sizes and times are now compared for unshown lines too, and a served
request's size is compared even if it was never answered: `test_a_line_that_is_not_shown_yet_must_fit_those_that_are`. A line that no record has, one with another number, uneven files of a failed run, and
those of a coordinator that ended by itself were all caught.

**Cost.** None.
