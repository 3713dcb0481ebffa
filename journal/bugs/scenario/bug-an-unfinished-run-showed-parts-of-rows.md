# An unfinished run showed parts of rows, no events, or too late an end

**How it showed.**

- In an interrupted run, a link's last row had 20 packets, and after `resume` 100.
- Its summary listed none of the events that had happened, until `collect` was run.
- A `collect` that lacked a log of a run of 6.05 s called all of it saved, showed 6 s, and failed `verify`.

**Found by:** testers of the results and of the cluster under faults (model-run).

**Cause.** A port's clock is shifted, so its interval is recorded in two of its worker's, and only the first was saved. Events were listed only with an outcome. And without an outcome only whole
intervals are shown, but the end was not rounded down.

**Fix.** A row that begins in the last saved interval is held back. Every last summary lists the events. A `collect` that lacks a log stops at a whole interval.

**Tests.** `test_an_unfinished_run_shows_no_row_of_a_link_that_grows_later`, `test_an_interrupted_run_lists_the_events_that_have_happened` and `test_collect_that_lacks_a_log_claims_no_more_than_it_shows`.

**Cost.** An unfinished run's links stop up to 100 ms sooner than they did.

**Tries at breaking:** by a tester of the fix, model-run. In 21 random scenarios with pauses, kills and links of up to 190 ms, every row and event of a stopped run was also in a whole one under another plan.
