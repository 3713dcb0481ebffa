# The fence trapped each store of an ordinary loop

**Showed as.** A loop over a global array, built by `clang -O1 -fno-pie`, took 31.5 s of wall time where it had taken 0.4 s. Its result was right.

**Found by:** a tester of the fixes to guests. No release had it.

**Cause.** The [fence](bug-wild-stores-changed-other-guests.md) looked at a store's registers and left out its displacement. Clang writes `array+16384(%rax)` and counts `rax` up to 0, so the address is in the displacement.
Each check then failed, and cost a signal to find that the store was good.

**Fix.** A displacement of 64 KiB or more is part of the check. Nothing is mapped below that, so a smaller one cannot be an address.

**Test.** `test_a_store_with_a_negative_count_does_not_trap`, in `machine/test_low_stores_and_buffers.py`, counts the host's signals.

**Failed tries and cost.** We thought of letting small negative numbers through. The table ignores an address's top bits, so that would have opened the worker's stack.
Stores with large displacements from one register no longer share a check.
