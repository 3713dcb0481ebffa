# An agent that had too few threads to start named no cause

**Found by:** a tester of agents, who started one under `prlimit --nproc` with limits of 1 to 6.

**Showed as:** the agent ended with "simclock: Resource temporarily unavailable".

**Cause:** [the earlier fix](bug-a-short-agent-aborted-on-sigterm.md) named threads only in the errors of an agent that had started. An error that ends a command was printed as the library words it.

**Fix:** every command's last error now goes through the same wording.

**Test:** `test_it_names_what_it_lacks_if_it_cannot_start`.

**Cost:** none.
