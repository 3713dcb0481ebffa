# A study's replaced runs kept their agents from exiting with 0

**Showed as:** after a study had begun a run again, SIGTERM to one of that run's agents gave status 1 for ever, naming a run that nobody would resume.

**Found by:** reading the code against its rules.

**Cause:** only a coordinator released a host, and such a run never has one again. That held both for a run that was set aside and for one that was stopped before it had saved anything.

**Fix:** the study tells those hosts. For a run that was set aside, it waits until the one in its place has ended. The logs stay.

**Test:** `test_a_run_that_was_set_aside_keeps_no_agent_from_leaving` and `test_a_false_start_keeps_no_agent_from_leaving`.

**Failed tries and cost:** a host that is down just then still names the run, as after `--as-new-run`. It could ask the others, but their `released` may also mean a drain.
