# Drains or losses left all copies in one rack, with no warning

**Showed as.** A run on three racks had two of them drained, and said nothing.

**Found by:** a tester of the operator's tools.

**Cause.** A new run checked its list of hosts, and a repair warned only if another rack lacked room.

**Fix.** Every repair warns if the keepers share a rack.

**Test.** `Saving.ADrainThatLeavesOneRackIsWarnedOf`.
