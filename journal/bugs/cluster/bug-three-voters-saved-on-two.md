# With `copies: 3`, three voters saved on two disks after a cut

**Showed as.** Two of three hosts were cut off from each other. `saved_until_ns` rose, and one host had none of the new records.

**Found by:** a tester of recoveries.

**Cause.** The number of copies followed the members, and one end of a cut is only a witness.

**Fix.** It follows the voters. A witness keeps a copy if the members are too few, and fetches it through the coordinator.

**Test.** `Saving.AWitnessKeepsTheThirdCopy`.

**Failed tries and cost.** While the cut lasts, each checkpoint and log passes through the coordinator once more, 1 MiB at a time. Calling nothing saved would have been simpler, but would have shown nothing until the cut healed.
