# A staggered restart ended a detached run

**Showed as:** the two hosts with both copies of a file came up 40 s after the other three. By then the run had failed for good.

**Found by:** a review of the cluster's design (model-run).

**Cause:** each wait for those hosts counted as one of the four tries.

**Fix:** a coordinator's failure says by its type whether absent hosts may help, and then it is no try. `attach` names what is lacking after 12 timeouts.

**Test:** `Takeovers.WaitAsLongAsItTakesForTheHostsThatHaveAFile`.

**Failed tries and cost:** while they wait, the hosts hold an election every few seconds. Letting the canvass look for the files would have every host send its list of files to
every other.
