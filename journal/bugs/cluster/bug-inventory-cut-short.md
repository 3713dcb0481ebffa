# A folder that was pruned meanwhile cut a host's inventory short

**How it showed.** One of three hosts crashed, and the run failed with "both copies of ... are gone", though one was there.

**Cause.** `recursive_directory_iterator` ends when it cannot enter a folder, and the error was dropped.

**Fix.** Each folder is listed by itself. One that has gone is empty, and any other error is thrown.

**Test.** `StoreErrors.AnInventoryIsWholeWhileFoldersArePruned`.

**Cost.** None.

**Tries at breaking.** Its test passed 20 times on a busy machine. The other recursive listings were read: the one that prunes can
end early too, which only leaves files for the next pruning.
