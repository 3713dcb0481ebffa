# A retired block led back to itself

**How it showed.** A program that took execute permission from its code twice hung the worker.

**Cause.** The retired block's door was linked to a lookup of its own address, whose stale landing led to the door.

**Fix.** An edge into changeable code that cannot be described is left unlinked.

**Test.** `tests/conformance/machine/code_given_back_on_demand.c`.

**Cost.** None measured.
