# With `cpu: measured`, a slow results disk dropped records

**Showed as.** One sync took 3 s while a host crashed in a checkpoint's commit. Nothing more was shown, and the run failed at its end.

**Found by:** a tester of recoveries.

**Cause.** Withheld segments were released only by a ledger that named their epoch's checkpoint. A slow disk skips ledgers, and so skipped all of those.

**Fix.** Any later ledger says where the next epoch went on from, and that decides. A folder that shows less than its ledger fails the run at once.

**Test.** `Saving.ASlowResultsDiskLosesNothingOfARunThatDoesNotRepeat`.

**Failed tries and cost.** That check at first also struck ledgers that `collect` guesses from old logs, which promise nothing.
