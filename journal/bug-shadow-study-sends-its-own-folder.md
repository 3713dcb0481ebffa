# A Shadow study that names its own folder stops (open)

**How it showed.** A process's argument was `../../../shadow.data`, and the study was written there, as it is by default. It stopped in most tries, and said that the folder
had changed since the study began. So it does with 0.4.0. With another `--out` it completes.

**Found by:** a tester of [the fix for a study's inputs](bug-study-took-inputs-at-new-paths.md), model-run.

**Cause.** The folder is absent when the study is planned, but each run finds it, and sends it as an input.

**Fix.** None was built. Leaving the study's folder out would do, but must not hide a folder of real inputs that `--out` names by mistake.

**Test.** `test_a_shadow_study_may_name_the_data_folder_that_it_is_written_to` is expected to fail.
