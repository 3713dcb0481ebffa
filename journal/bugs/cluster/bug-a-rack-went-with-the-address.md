# A host at another's address got that one's rack

**Showed as:** a drained and wiped host swapped addresses with a member of another rack, and got its seat. Both copies then lay in one rack, with no warning. Two members that swapped addresses and answered only after the takeover swapped racks too.

**Found by:** the storm, in about 1 of 250 seeds that dwell on addresses and racks. The storm was then narrowed to swap addresses within a rack, which hid the bug. That is undone.

**Cause:** an empty disk was known only by its address. A host that answered late got the number that it was called as, with that number's rack.

**Fix:** the charter keeps a hash of each host's `/etc/machine-id`, and a rack follows its machine. An empty disk on a drained machine stays out until it is added. A deputy that finds a stranger at a member's address also looks for the member at the drained hosts' addresses.

**Test:** `Racks.ADrainedAndWipedHostDoesNotTakeTheSeatOfTheMemberWhoseAddressItGets`, `AMemberIsLookedForAtADrainedHostsAddressBeforeANewMachineGetsItsSeat` and `TwoHostsThatAnswerLateAtEachOthersAddressesKeepTheirOwn`.

**Failed tries and cost:** three other ways were weighed on paper. To keep every empty disk out would end the promise that a wiped host comes back by itself. To count its rack as unknown would keep guests off it, or need a third copy.
To look for the member alone fails if that starts later. The hosts' data is now of format 9, and a vote is 9 bytes longer for each host. Seals are still hashed as format 8, since logs hold sealed ledgers.
A machine that shows neither a known disk nor a known id is still taken at its address's word. Nothing else tells of it.

The first fix swapped two hosts' racks whenever one showed the other's machine id. A tester replaced a host by a clone of a live one, which put both copies in one rack. Now only a disk's id makes that swap.
An empty disk that answers late with an absent host's machine id stays out, until that host is back or it is added (`Racks.AReplacementThatIsClonedFromAnotherHostChangesNone`).
Two cases are left. A deputy's survey takes such a clone for its twin, if that is silent just then. And an agent that moves to another rack with its data and its address keeps the old rack, since a restored clone looks the same.
