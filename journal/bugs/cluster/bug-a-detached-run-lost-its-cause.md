# A detached run that did not fit had no `cause`

**Found by** a review of the design, and a tester of full disks.

**How it showed.** After `attach` or `collect`, the summary said "does not fit", but had no `full_disks`.

**The cause.** Three places copied only the status and the reason.

**The fix.** The three travel as one value, `Ending`. A host's record of its failed tries keeps the cause too.

**Tests.** `test_a_detached_run_does_not_wait_for_a_lost_host_whose_disk_is_too_small_too`, and `Canvass.PassesOverHostsThatHaveFailedAndGivesUpUnlessTheRunGetsFurther`.

**Cost.** One more field in the agents' data and on the wire.
