# A refused command changed a study

**How it showed.** Runs that were refused for want of hosts stayed in `study.json` with their cluster, so `resume` was refused too. A new study that was refused
barred its folder to the corrected command.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The joined study is written before any host is asked, and was never taken back.

**Fix.** If the command is refused and none of its runs has begun, the earlier study is written again, or the new one's files are removed. `resume` now
reads the study after it has the lock, so it cannot miss an addition.

**Tests.** `test_a_refused_command_leaves_a_study_as_it_was`.

**Cost.** A refused addition leaves the hashes of its own inputs in `inputs.json`.
