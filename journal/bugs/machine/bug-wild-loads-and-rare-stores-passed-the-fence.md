# Wild loads, scatters and rare stores passed the fence

**Showed as.** A load through a bad pointer read a neighbour's or the worker's data, so whether it faulted depended on who shared the worker. An AVX-512 scatter, `movq $1, %gs:(%edi)` and
`bts %rdi, data(%rip)` changed a neighbour in silence.

**Found by:** a tester of the fixes to guests, and a review of the promises.

**Cause.** The [fence](bug-wild-stores-changed-other-guests.md) looked at one operand of a store, and its code and its fault handler each had their own list of the forms that they understood.

**Fix.** `MemoryUse` lists every way in which an instruction reaches memory, with those that Zydis leaves out (`leave`, nested `enter` and `clzero`). The check and the fault both come from that list.
A gather or scatter spills its indices and looks each up. [Fencing loads](../../decisions/machine/fencing-loads.md) has the design and its cost.

**Test.** `machine/test_wild_stores.py` has some 60 ways, and sweeps the worker's addresses and those at each power of two from its own.

**Failed tries and cost.** See the design.

Five cases of the recovery tests had used such a load to make a guest repeat differently, and so failed. A preloaded library now stands for a faulty host there.
