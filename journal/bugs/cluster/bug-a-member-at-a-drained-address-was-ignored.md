# A member at a drained host's address was ignored

**Showed as:** a member, or a backup of one, came up at the address that a drained host had had. `collect` said that saved records were gone, and `resume` that there was no
majority.

**Found by:** a tester of recovery, and a tester of the operator's tools (model-run).

**Cause:** the list of hosts knew them by address, and whatever answered at a drained one was thrown away unseen.

**Fix:** the ledger lists each host's disk id, and only a host that shows no disk of the run is known by its address. `collect` reads from every host that answers.

**Test:** `ChangedHosts.AMemberIsKnownByItsDiskAtADrainedHostsAddress`.

**Failed tries and cost:** none.
