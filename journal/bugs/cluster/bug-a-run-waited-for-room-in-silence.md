# A detached run that did not fit tried for minutes, and said only `recovering`

**Showed as:** with any host lost, a guest that was too large for every disk no longer failed the run, as it had in 12 s with 0.10.0. `attach` and `status` said that the hosts were choosing a coordinator, as they did with no majority too.
`hosts add`, which is the remedy, failed once the rests between the tries were longer than its patience.

**Found by:** a tester of 0.11.0's fixes (model-run).

**Cause:** 0.11.0 began to wait for hosts whose room a run needs, and took every lost host for one. Each try committed a ledger, which commands took for the end of the standstill. Nothing could wake a resting caretaker.

**Fix:** a coordinator that has heard from all the lost hosts plans for them too, and fails the run by name unless that plan would fit or be a tenth emptier. Otherwise the run waits, and the progress says for what.
Commands count their patience from the first failed try at the same instant of the run. A `hosts` command ends the caretakers' rest.

**Test:** the two tests of detached runs in `test_room.py`, and `Waiting.ForRoom*` and `ForAMajorityIsNotCalledChoosingACoordinator`.

**Failed tries and cost:** we did not go back to failing in every case, since a restart in which the largest host comes last would then end the run again. So a run still waits for a host that its coordinator never met, such as the last coordinator's.
`hosts drain` of that host is the way to say that it will not come. The wire's version is 12.
