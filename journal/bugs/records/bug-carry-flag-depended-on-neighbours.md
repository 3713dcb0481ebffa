# The carry flag in a fault's frame depended on the neighbours

**How it showed.** Twelve guests printed other numbers on one host than on three.

**Cause.** `inc` and `dec` counted as setting flags, so a block could be taken to ignore them all, and a fault after one
showed the carry that a test of the budget had left.

**Fix.** Only instructions that set every status flag count.

**Test.** `tests/conformance/machine/carry_flag_at_a_fault.c`.

**Cost.** None measured.

**Tries at breaking:** by a tester of the fix, model-run. 21 instructions before a fault, most of which set only some flags or
none, among them shifts by 0 and `rep` strings of length 0. All status flags were as natively, in a process guest and in a VM, and
six guests had one digest on one host and on three.
