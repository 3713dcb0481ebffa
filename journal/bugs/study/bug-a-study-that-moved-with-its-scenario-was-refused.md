# A study that was moved with its scenario was refused

**How it showed.** A project's folder was renamed, with an interrupted study in it. `resume` said that the scenario had changed, until that was put back.

**Found by:** a tester of the results (model-run).

**Cause.** The study knew its scenario only by its absolute path.

**Fix.** `study.json` also has the way from the study's folder to the scenario. If the file is gone and that way leads to one, `resume` takes it. It looks for a working folder or
cluster file that is gone in the same place beside it. The hashes in `inputs.json` must still agree.

**Tests.** `test_a_study_that_is_moved_with_its_scenario_is_resumed` and the one after it.

**Cost.** One more key in `study.json`.

**Tries at breaking:** by a tester of the fix, model-run. None worked: a move during a shared warm-up, on a cluster with its file and key, with dots in the paths, `resume` through a link, and more seeds afterwards.
A sent file that had changed was refused.
