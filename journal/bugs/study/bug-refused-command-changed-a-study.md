# A refused command changed a study

**How it showed.** Runs that were refused for want of hosts stayed in `study.json` with their cluster, so `resume` was refused too. A new study that was refused
barred its folder to the corrected command.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The joined study is written before any host is asked, and was never taken back.

**Fix.** If the command is refused and none of its runs has begun, the earlier study is written again, or the new one's files are removed. `resume` now
reads the study after it has the lock, so it cannot miss an addition.

**Tests.** `test_a_refused_command_leaves_a_study_as_it_was`.

**Cost.** None.

**Tries at breaking:** by a review of the fix, model-run. One broke it. A refused addition left the hashes of its own files in `inputs.json`, so `resume` was refused once
one of those had changed. That file is now put back too: `test_a_refused_addition_leaves_no_inputs`. An addition that only its runs refuse keeps its rows, and
[no longer passes its hosts on](bug-addition-changed-the-hosts-of-waiting-runs.md).
