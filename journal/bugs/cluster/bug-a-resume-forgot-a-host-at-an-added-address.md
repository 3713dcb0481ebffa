# A resume forgot a host at an added address

**Found by:** a tester of the core, once, in a drawn trial of faults and commands. Another tester traced it. The same seed
did not repeat it, since a seed does not fix the timing, but two short scripts did, each time.

**Showed as:** a host of the cluster file and a host that was added in mid-run swapped addresses. After a plain `resume`,
the first stayed `lost` with no address, though its agent was up. Nothing was lost, but the run never called it again.

**Cause:** a plain `resume` keeps a host that the cluster file lacks only if the charter marks it as added. The mark is
really about the address, and it did not follow the address in two cases:

- A deputy that found the swap as it took over moved both hosts, but left their marks as they were. The next plain
  `resume` did not call the added address, and took its host for one that the user had left out.
- If the `resume` itself met the swap while the added address was down, it saw only that another disk had the host's
  address. It dropped both the host and the added address.

**Fix:** `Site` marks any host that it moves to an added address. A plain `resume` gives a displaced host the added address
that has been left free, as a deputy does. It does not do so with other addresses, which the user may have taken out of the file.

**Tests:** `SwappedAddresses.AHostThatATakeoverPutsAtAnAddedAddressIsKeptByAResume` and
`SwappedAddresses.AResumeKeepsCallingTheAddedAddressWhereAHostMayBeNow`.

**Cost:** none. No format changes.
