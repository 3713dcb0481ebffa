# `--detach` succeeded though the hosts could not call each other

**Showed as:** status 0, and then nothing ran.

**Found by:** a tester of the cluster (model-run).

**Cause:** the hand-over needs no call between hosts.

**Fix:** the command waits until a host coordinates, which needs a majority of such calls. Otherwise it fails, and says that the run stays with its hosts.

**Test:** `Waiting.ForHostsThatCannotCallEachOtherIsNoSuccessOfDetaching`.

**Failed tries and cost:** `--detach` takes up to 0.6 s longer. `check` does not try the calls between hosts.
