# A refused command removed a folder that another was about to use

**How it showed.** Two tests ran commands in `new/` at once. One was refused, as intended, and the other failed with
`cannot write results ... No such file or directory`.

**Cause.** A refused command removes the empty folders that it made. Another command that had found one of them there lost it
before its own `mkdir`, or even after it had locked it.

**Fix.** A folder is removed only under its lock. A run or study makes its folder again if any part vanishes before it has the lock, and
checks that what it locked is still at the path. An agent tries again until `runs` is in its folder.

**Test.** `test_a_command_that_is_refused_takes_no_folder_from_another` holds a run, a study and an agent at a `mkdir`, an `open`
and a sync while the other command ends.

**Tries at breaking:** by a tester, model-run. A run or a study was started up to 18 ms after a run and a study that were refused, all under the same
three new folders. It completed in each of 80 rounds. The order was left to chance. The refused study left its own folder behind, empty.
