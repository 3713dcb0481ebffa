# A changed verdict in the summary was believed

**Showed as:** `verify` passed any verdict while a command was pending, and `collect` copied a changed `passed` into the records.

**Found by:** a tester of the operator's tools, and a tester of the tools (model-run).

**Cause:** records/verdict.json was written only once all checks were made, and always from the summary.

**Fix:** it is written when the run ends, with null for a pending check. `resume`, `collect` and a study's table take a pass only if that file has it. The summary's `verdict` is worked out whenever it is written.

**Test:** `test_a_verdict_cannot_be_edited_while_a_command_is_pending` and `test_collect_takes_no_pass_from_the_summary_alone`.

**Failed tries and cost:** none failed. If that file is lost, `collect` leaves the commands to be run again.
