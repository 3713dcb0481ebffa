# A retired block led back to itself

**How it showed.** A program that took execute permission from its code twice hung the worker.

**Cause.** The retired block's door was linked to a lookup of its own address, whose stale landing led to the door.

**Fix.** An edge into changeable code that cannot be described is left unlinked.

**Test.** `tests/conformance/machine/code_given_back_on_demand.c`.

**Cost.** None measured.

**Tries at breaking:** by a tester of the fix, model-run. 30,000 random steps on four pages of code that call and jump to each
other: running, rewriting, mapping afresh, and changing permissions. The sum and the 12,258 faults were as natively under
`modelled` and `free` and in a VM, and the same across a host's crash.
