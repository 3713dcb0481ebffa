# `resume` made two hosts of an agent that was listed twice

**How it showed.** It saved nothing more and never ended, and the host's number on disk was overwritten.

**Cause.** The first survey refused the second entry, but the calls that bring back lost hosts did not.

**Fix.** An agent keeps one number for the whole command: the survey's, or else the one on its disk. Under any other it is
left out with a warning.

**Test.** `test_an_agent_that_is_listed_twice_for_resume_stays_one_host`.

**Cost.** A host that is down when `resume` starts, and has moved in the cluster file, joins only at the next `resume`.

**Tries at breaking:** by a tester of the fix, model-run. Under `resume`, an agent with two names was restarted four times: with
its data, with its data wiped, and after being down at the start, with the cluster file in either order. Each run ended with the
right digest and verified. The agent may come back under either name. A study of eight runs with such an agent, restarted on the
way, completed too.
