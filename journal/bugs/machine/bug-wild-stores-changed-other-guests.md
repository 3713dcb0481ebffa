# A wild store changed another guest in silence

**Showed as.** A guest stored to an address at which a neighbour in its worker had its data. It got no fault, and the neighbour read the new value.

**Found by:** a review of the known issues.

**Cause.** Guests share their worker's address space, so the host lets such a store through.

**Fix.** Translated code looks each store's address up in the `Fence`, a table with a byte for each 2 GiB. The table is set for the space that runs, which takes about 60 bytes at a switch of guest.
A check is four or five instructions with no branch, and ends in a load that faults if the address is outside. The guest then gets `SIGSEGV` with its own address. If nothing is mapped there, the store is run, so that the CPU chooses the fault.

Stores near the stack pointer are not checked. The pointer itself is, whenever it is loaded. While it is outside, the thread runs one instruction at a time, since a program may keep any value there.

**Test.** `machine/test_wild_stores.py` stores in 19 ways to a neighbour's data and to the worker's. `test_a_wild_store_to_the_workers_data_faults` was expected to fail.

**Failed tries and cost.** [An earlier check](../engine/bug-stray-pointers-reached-others.md#a-check-before-each-store) added a poison to the address. That gives a fault with no address, and it left other guests within reach.

These are CPU seconds, in three alternating pairs on a very busy machine. The cost lies between nothing and about a quarter.

| | without | with |
| --- | --- | --- |
| Perl | 2.41, 2.19, 2.38 | 2.24, 2.28, 2.23 |
| Python | 1.43, 1.84, 1.26 | 1.76, 1.81, 2.06 |
| xz | 2.21, 2.16, 1.88 | 2.54, 2.42, 2.40 |

**Left open then.** [Loads and scatters](bug-wild-loads-and-rare-stores-passed-the-fence.md) came later. Under `cpu: measured` code runs in place, so it can have no check.
We tried `isolate: true` as that model's default, which puts other guests out of reach but not the worker. Redis and one client made 104,000 and 106,000 requests a second with it, and 98,000 and 109,000 without.
But a measured guest pays for the host's cold caches after each switch of process, and the machine was too busy to show what that does to many guests. So the default stayed, [until later](bug-measured-stores-changed-other-guests.md).
