# An unfinished run of an older build made every SIGTERM fail

**Showed as:** status 1 from each upgraded agent, for ever. `attach` advised a `resume` that is always refused.

**Found by:** a tester of the cluster (model-run).

**Cause:** the agent waited for a release by a coordinator that it would refuse to serve.

**Fix:** it names such a run, and does not wait for it. `attach` says which build can go on.

**Test:** `cluster/test_runs_of_older_builds.py`.

**Failed tries and cost:** none. As with a finished run, the host's data may still be wanted for `collect`.
