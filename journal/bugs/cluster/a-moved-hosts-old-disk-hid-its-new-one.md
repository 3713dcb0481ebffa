# A moved host's old disk hid its new one

`Additions.WaitUntilTheOldAddressOfAHostThatHasMovedIsGivenUp` failed at its seed 1, once a change to heartbeats had shifted its trial of a power loss to a later instant.

**Showed as:** a host's disk is copied to a new machine, which joins as that host. The old machine comes back, and another host is lost. `collect` then said that saved records were gone, though the new machine had them.

**Cause:** a command calls the ledger's address of a host only if that host's disk has not answered yet. The old disk has the same id, so the new address was never called.

**Fix:** a disk counts as found only if its ledger is of the newest epoch.
