# The checker took a killed coordinator's last writes for a broken promise

**How it showed.** `test_promises_hold[power_lost_everywhere-0]` failed once under load: three requests were "served but not asked". The servers' output reached 1.6 s, and the clients' 1.5 s.

**Found by:** a run of the tests on a busy machine (model-run).

**Cause.** The checker was wrong. The coordinator appends newly saved output to one guest's file after another, and only then says so in the summary. No system can append to many files at once, so a kill
can leave them uneven. All that they hold is saved, and `resume` or `collect` writes the rest. The check of each guest's own output allowed for that; the one that compares clients with servers did not.

Killing a real coordinator that was held in its write to one guest's `stdout` gave the same complaint for two guests of three. After `resume`, the checker found nothing.

**Fix.** A line whose counterpart is missing is excused only if the summary still says `running`, the other guest's file has all that the summary calls saved, and the counterpart is in the rest of that guest's
records, with the right values.

**Test.** `test_only_a_killed_coordinator_may_have_shown_some_guests_more_than_others` plants uneven files, both ways round. They pass only if all three conditions hold.

**Cost.** None.
