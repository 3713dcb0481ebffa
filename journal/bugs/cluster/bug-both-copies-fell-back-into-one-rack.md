# After a rack had been away, both copies fell back into the other

**Showed as.** Rack b was off for a moment, and later lost one of its two hosts. Without rack a, `collect` then got nothing.

**Found by:** a tester of hosts.

**Cause.** The log kept its stopgap partner in rack a. When its partner in b went, only the number of partners was checked.

**Fix.** At each change of members, a log's spread over hosts, racks and machines is compared with the best that it could have. [Receipts](../../decisions/cluster/receipts.md) check the result.

**Test.** `Saving.AStopgapCopyInTheOwnersRackDoesNotStandInForOneInAnother`.
