# `resume` kept to the wrong hosts

**How it showed.** After one failed `resume DIR --cluster FILE`, no command reached a local run's own agents. A study that had gained a cluster sent its
local runs there. One whose hosts had new addresses gave each begun run the old ones.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The summary took the flag's file before any host had answered. A study gave its whole cluster file to any run without one of its
own, and never looked at a run's own file again.

**Fix.** The summary takes the file once its hosts have shown that they know the run. A study leaves a local run where it is. For any other it asks
the cluster's hosts which of them have the run, and rewrites the run's file if that lacks one or names another key.

**Tests.** `test_a_resume_on_the_wrong_cluster`, and the last two of tests/e2e/test_study_hosts.py.

**Cost.** One more call to each host for each run that a study resumes.

**Tries at breaking:** by a review of the fix, model-run. All three hosts got new addresses, and one was down at the first `resume`. The run went on with two, and took the third back
at the next. Runs that had not begun [still took an addition's hosts](../study/bug-addition-changed-the-hosts-of-waiting-runs.md).
