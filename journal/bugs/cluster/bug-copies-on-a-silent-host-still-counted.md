# Copies on a silent host still counted

**Found by:** a tester of histories.

**Showed as:** a host died after the run's end. `collect` gave no warning, and left `copies` at 2.

**Cause:** `survey_copies` counted nothing unless every member answered, and the summary then kept its old number.

**Fix:** for a run that has stopped or ended, it counts the sound copies on the hosts that answer, and names the members that could not be asked. A run that goes on replaces such copies itself, so it is treated as before. A report of lost records also names each member that the cluster file leaves out.

**Test:** `Age.CollectCountsNoCopyOnASilentHostOfARunAtRest` and `Age.CollectNamesTheMembersThatItsClusterFileLeavesOut`.

**Cost:** a `collect` during a host's reboot says `copies: 1`, until the next one.
