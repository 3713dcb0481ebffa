# Upgraded agents left a detached run that no build could resume

**Showed as:** hosts restarted with a later build under a detached run. They committed its failure in their own format, which the run's build then refused to read.

**Found by:** a tester of the cluster (model-run).

**Cause:** caretakers looked after every run that was left to its hosts, and only their deputies looked at its build.

**Fix:** an agent neither stands nor votes in a run of another build, and tells commands why. The run goes on by itself once its build is back.

**Test:** `test_agents_of_another_build_leave_a_detached_run_as_it_is`.

**Failed tries and cost:** none failed. `stop` and `attach` of such a run exit with 1 after 12 host timeouts, and only `collect` gathers it.
