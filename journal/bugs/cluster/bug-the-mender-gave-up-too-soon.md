# The mender gave up too soon, and kept spare copies

**Found by** a tester of the mender, by reading the code.

**How it showed.** A file stayed with one copy if the chosen host had no room, or if an earlier file of the run could not be written. Copies that were made while a host was away stayed for good.

**The cause.** Each host decided only for itself, one error ended a run's round, and nothing removed a copy.

**The fix.** The host that finds the lack asks one candidate after another, and an error concerns one file. A spare copy goes once hosts of a lower rank have proved theirs.

**The test.** `Mending.AnotherHostMakesTheCopyIfOneHasNoRoom`, `Mending.AFileThatTheDiskRefusesDoesNotHoldUpTheOthers` and `Mending.ASpareCopyGoesOnlyOnceOthersHaveProvedTheirs`.

**The cost.** The other copies are read once more before one is removed. An agent mends for one caller at a time.
