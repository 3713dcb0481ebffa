# A running server counted as down

**Found by** a tester of the fixes to verdicts.

**How it showed.** Two sound scripts that passed on 0.17.0 were inconclusive before the next release. One fell back on other arguments, as in `db --join || db --bootstrap`. The other was a watchdog, whose further starts of nginx, Redis or PostgreSQL exited with 1 because the first still ran.

**Cause.** A program was known by its arguments alone. Nothing told of its ports, or of another process with those arguments.

**Fix.** A program is also back once another command listens on its port. And an exit status does not count while living kin serve under the same command, unless that has failed or been ended since it listened. Without that proviso, a crashed master's workers would vouch for it.

To excuse an exit after `EADDRINUSE` would be simpler, but a server that meets its own `TIME_WAIT` is really down.

**Test.** `verdict/test_wrapped_servers.py`, the scripts that start twice or use other arguments, and their faulty twins.

**Cost.** The VM kernel's recipe changed. It looks through its processes at each exit with a status other than 0.
