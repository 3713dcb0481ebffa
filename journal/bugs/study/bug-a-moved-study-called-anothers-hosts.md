# A moved study called another study's hosts

**Found by:** a tester of the operator's tools.

**How it showed.** After `mv study old` and a new study in `study`, `files` and `discard` failed for the old runs.

**Cause.** The cluster file beside a run served only if nothing was at the old path.

**Fix.** Within a study, a run's own file beside it always comes first. That holds for a try that was set aside too.

**Test.** `test_a_moved_study_keeps_its_hosts_though_another_has_taken_its_place`.

**Cost.** None.
