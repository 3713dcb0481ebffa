# A wild store through a segment's base passed the fence

**Showed as.** With a neighbour's address as the base of `gs`, `movq $1, %gs:0` changed that guest, and did not fault.

**Found by:** a tester of the fixes to guests.

**Cause.** The [fence](bug-wild-stores-changed-other-guests.md) took a store that names no register for one to low memory. It also trusted `bts` at the stack pointer, though its bit offset reaches anywhere.

**Fix.** Such a store is checked if it names `fs` or `gs`, and so is that `bts`.

**Test.** Two more ways to store, in `machine/test_wild_stores.py`.

**Failed tries and cost.** Each store to a thread's own variable now has a check. Its cost was not measured.

A 32-bit address within `fs` or `gs`, and a bit offset from a `rip`-relative address, were [mended later](bug-wild-loads-and-rare-stores-passed-the-fence.md).
