# `--save` did not outlast a lost host

**Showed as:** status 1 and no state, if a host died during the state's checkpoint.

**Found by:** a tester of the cluster (model-run).

**Cause:** it used Ctrl-C's way, which gives up at any fault.

**Fix:** it asks for that checkpoint again in each epoch.

**Test:** `SavedStates.AreMadeThoughAHostIsLostInTheirCheckpoint`.

**Failed tries and cost:** none.
