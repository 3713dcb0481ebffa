# `resume` called a copy completed that had only part of the results

**How it showed.** A results folder was copied file by file while its run went on. `resume` of the copy printed `completed` with status 0, and
`verify` failed.

**Found by:** a tester of the operator's tools (model-run), once. A script that copies a live run's files in a random order then met it in 14 of
about 100 copies.

**Cause.** The run ended during the copying. All 14 had the last summary beside an earlier manifest, tape or `guests/`, or no `metrics.json`.
`resume` took the summary's word and looked at nothing else. So did a study's `resume`.

**Fix.** Both audit each run that had completed before (`cli/completed_runs.cpp`). If the records do not bear the summary out, the status is 1, and
the message names `collect`, which gathers them from the hosts. If only `guests/` falls short it is a warning, since the manual lets people edit those
files. `resume` still changes nothing in such a folder: its summary may be the only note of the run's digest.

**Test.** `test_copies_of_live_runs.py`.

**Wrong guess.** That going on from a torn copy wrote bad records. Every copy whose summary said `running`, and which `resume` completed, verified.

**Cost.** `resume` of a completed run takes as long as `verify`. If the copy's `agents/` is from before the end too, `collect` has only that much.

**Tries at breaking:** by a tester of the fix, model-run. The completed results of every release pass the audit, and `resume` prints what it did before.
