# The carry flag in a fault's frame depended on the neighbours

**How it showed.** Twelve guests printed other numbers on one host than on three.

**Cause.** `inc` and `dec` counted as setting flags, so a block could be taken to ignore them all, and a fault after one
showed the carry that a test of the budget had left.

**Fix.** Only instructions that set every status flag count.

**Test.** `tests/conformance/machine/carry_flag_at_a_fault.c`.

**Cost.** None measured.
