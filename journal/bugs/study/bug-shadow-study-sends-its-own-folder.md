# A Shadow study that named its own folder stopped

**How it showed.** A process's argument was `../../../shadow.data`, and the study was written there, as it is by default. It stopped in most tries, and said that the folder
had changed since the study began. So it did with 0.4.0. With another `--out` it completed.

**Found by:** a tester of [the fix for a study's inputs](bug-study-took-inputs-at-new-paths.md), model-run.

**Cause.** The folder was absent when the study was planned, but each run found it, and sent it as an input.

**Fix.** Once the folder has `study.json`, a path that names it counts as absent, as it did at first. That hides no real inputs: a study whose scenario names a folder
that is there already is refused before it writes that file.

**Tests.** `test_a_shadow_study_may_name_the_data_folder_that_it_is_written_to` and the one after it.

**Cost.** None was measured.

**Tries at breaking:** by a tester of the fix, model-run. Seeds could be added to studies that named their folder, a missing path in it, or the folder around it. A folder that was there before is refused. So is the
second command of a study that names its own `study.json`.
