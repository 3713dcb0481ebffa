# A drained host was forgotten, and kept its checkpoint

**Showed as:** a host was added and drained. After one `resume` it was shown as lost, and the next made it a member. No drained host ever removed its checkpoint.

**Found by:** a tester of the promises (model-run).

**Cause:** `resume` kept only the hosts that it called, and only members are told to prune.

**Fix:** the ledger keeps a drained disk's entry, and a host removes its pieces when it is released.

**Test:** `ChangedHosts.ADrainedOneKeepsNoCheckpointAndIsRememberedThoughNoFileListsIt`.

**Failed tries and cost:** a host that comes back after SIGTERM fetches its pieces anew.
