# Four small faults of studies, `diff` and `run`

**Found by:** a tester of the command-line tools, model-run.

| how it showed | cause | fix |
| --- | --- | --- |
| `diff` called two Shadow runs the same, although a host's second process had printed otherwise. | That output is in files, which the digest leaves out. | If all else is the same, `diff` compares the files that are named like a process's output. The digest stays as it was. |
| A study on a cluster ran out of descriptors, or aborted. | Each lane holds three, and the study never raised its soft limit. | It raises it, and opens no more lanes than fit. |
| A table of runs from 0.3.0 had 0 `missed_events` after an early end. | That release did not count them. | The cell is empty. |
| After a `run` was killed while it read its files, neither `run` nor `resume` took the folder. | Its agents had made their empty folders. | Those do not count as a run. |

**Tests.** `test_diff_sees_the_output_of_a_shadow_hosts_second_process`, `test_a_study_takes_the_descriptors_that_its_lanes_need`,
`test_a_table_does_not_count_the_missed_events_that_0_3_0_did_not` and `test_a_run_that_is_killed_before_it_has_stored_anything`.
The cap on lanes under a low hard limit has no test.

**Cost.** `diff` of two equal runs also reads their recorded files. A run that is killed a little later has [its own entry](../files/bug-false-start-kept-its-folder.md).

**Tries at breaking:** by a tester of the fix, model-run. `diff` still called equal runs from 0.4.0 or 0.3.0 the same. A study from 0.3.0 that has no events at all
gets empty cells too, if its guests ended early.
