# The new parts misjudged seven cases

**Showed as:** two were new, and in no release. `collect` failed a sound result of 0.11.0, and a scenario's only client could be killed unnoticed once a monitor had connected to it. Five were older:

- A client that died in every life passed, if the run ended during one.
- So did a server that failed at every start after a power loss.
- A pause could hold a client from just after its start until after its `stop`.
- A core file, or a generated file in a volume at /etc, counted as the guest's report.
- A study took a copy of one run for another.

**Found by:** a tester of [the new rule](../../decisions/verdict/who-is-a-witness.md), and one of a lab's experiments (model-run).

**Cause:** nothing told a guest that never served from a release that never noted it. The rest were ends and files that looked like sound ones.

**Fix:** each guest notes that it does not serve yet, and verdicts of records without that stay as they are. Beside declared servers, traffic alone does not make servers of all the other guests.
A life must outlast those that failed. A process that is held at its `stop` is cut. simclock's own files are nobody's report, and a study fails if two folders have one run's id.

**Test:** `test_the_only_client_is_one_although_it_has_answered_a_server` and the next three, `test_a_server_that_fails_at_every_start_has_not_looked`, `test_a_copy_of_one_run_does_not_stand_for_another`, and `test_collect_keeps_a_verdict_of_0_11_0_whose_records_name_no_servers`.

**Failed tries and cost:** failing the run itself for a server that is between restarts at the end was weighed. It would fail by chance for a load that `restart: always` repeats.
Our first fixes for [a killed audit](../verdict/bug-four-ways-to-overlook-a-client.md) and [a failure before a kill](../verdict/bug-a-kill-undid-a-failure.md) also failed a chore that fell in an outage, and a client that was killed between two tries.
