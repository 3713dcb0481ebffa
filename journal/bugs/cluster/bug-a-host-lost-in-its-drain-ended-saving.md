# A host that was lost in its drain ended all saving

**Showed as.** The clock ran on, and `saved_until_ns` never moved again.

**Found by:** a tester of hosts.

**Cause.** Once its files were copied, a leaving host counted as one without copies. So its loss began no repair, and the growing log went on waiting for it.

**Fix.** Every loss begins a repair. Any other [stall in saving](../../decisions/cluster/receipts.md) ends the epoch.

**Test.** `Saving.GoesOnIfAHostFallsSilentInItsDrain` and `Saving.AStallThatNoHostOwnsUpToIsRecoveredFrom`.

**Failed tries and cost.** The first test passed without its fault, since a drain before the first checkpoint has nothing to copy.
