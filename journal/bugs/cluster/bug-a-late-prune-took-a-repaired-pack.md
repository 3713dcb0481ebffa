# A late prune removed a pack that a repair had just brought

**Showed as:** a piece of the checkpoint had one copy until the next rereading, though the coordinator had receipts for two.

**Found by:** a tester of recovery, by reading (model-run).

**Cause:** a voter that is no clerk is told to keep only the pieces that it has. That order waited in one queue, and a later repair ran in another.

**Fix:** such a prune runs in the queue of the repairs.

**Test:** `Pruning.ThatComesLateTakesNothingThatARepairHasSinceBrought`.

**Failed tries and cost:** a slow removal now delays that host's next copies. Sending every voter the whole manifest would make each checkpoint's orders grow with the square of the hosts.
