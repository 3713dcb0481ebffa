# A wild `bts` on a global changed another guest

**Showed as:** in a fixed-address program, `lock bts` with a negative index gave no fault, and set a bit of a neighbour's. With `isolate: true`, `movdir64b` from a global to the stack gave `SIGSEGV`.

**Found by:** a tester of guests (model-run).

**Cause:** both ways to a global assume that the instruction reaches only its operand. One adds the annex after the fence has judged the guest's own address. The other narrows every address to 32 bits.

**Fix:** an instruction with a bit offset is never displaced. If it does lead into low memory it faults, and that is put in place. Only an instruction that needs no check is narrowed.

**Test:** `test_an_instruction_on_a_global_reaches_just_where_it_does_natively`.

**Failed tries and cost:** none tried. Such a program loses its displacement, as one with a stack in low memory does.
