# A `cp -al` backup went on changing with its run

**Showed as.** Its outlines and ledgers grew.

**Found by:** a tester of the operator's tools.

**Cause.** They were parted from their links only once in each command.

**Fix.** That is done before every write, as for all other files.

**Test.** `test_a_backup_of_hard_links_stays_as_it_was`.
