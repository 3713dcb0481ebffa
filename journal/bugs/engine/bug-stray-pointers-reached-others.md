# Ordinary pointer bugs changed a neighbour or killed the worker

**How it showed.** A store into a null array changed another guest's data. An index 1 MiB past a stack buffer wrote into the
guest's kernel. Text taken for a pointer could write to every guest's translated code.

**Cause.** A worker's first fixed-address program lived in the worker itself, each arena lay 140 KiB above its stack, and
translations were mapped writable.

**Fix.** Fixed-address programs always get a host process. (They have since come back, [with their low memory elsewhere](../../decisions/machine/sharing-low-addresses.md).) Each arena lies beyond a gap, at no power of two from any
program's addresses. Translations are read-only where they run. A wild pointer can still reach the worker's own data from
`0x70000000` up, and 2 MiB of the translator's tables.

**Test.** `tests/conformance/memory/stray_pointers_fault.c`, `tests/machine/layout_test.cpp`, and the null array in
`tests/e2e/test_guest_memory_limits.py`.

**Tries and wrong guesses.** With 56 GiB, a search found no spacing of slots that left room for 8 GiB of arena and kept their
distances from being round. Arenas of 4 GiB fitted, but might not hold a guest's TCP buffers.

**Cost.** A lone Python, node or etcd guest pays for a host process at each wake-up, as a second one did. A process has 52
GiB before it roams, where it had 56.

**Tries at breaking it.** Stores to the worker's data and to the translator's tables do not fault, even under `isolate`. That was left open until [the last section](#nothing-writable-in-the-first-4-gib).

**A try at mending that.** A trial build made the worker's data and heap read-only at each switch into a guest, and writable again at each switch out
and each signal. The store to the worker's data then faulted. But a Redis run of 2 s had not ended after 60 s, in three tries on a busy machine. Nor was it whole:
translated code itself writes to the tables, the meter and the switch's state, with the guest's rights, so those pages had to stay open. Protection keys
would have the same gap. Closing it takes a check before each of the guest's stores, which code that runs in place cannot have. That was not built.

Rights go by page and not by who runs, so every byte that our stubs or translations store to without a system call is open to the guest too. Moving those bytes only changes which wild address hits them.
Running the kernel in another process would shrink the target to those pages, at the cost of a hand-over of some microseconds for every call, and would not close it.

## Nothing writable in the first 4 GiB

That argument holds for a wholly wild pointer, but most wrong ones are not. With 100 guests, 5.5 MiB of the first 4 GiB could be written, so about one truncated pointer in 750 changed the worker in silence.

The worker is now linked at 5.5 GiB, as position-independent code at a fixed address. Translated code must reach its data within 2 GiB and keeps 32-bit addresses, so it moved to just below 4 GiB. Three things followed.

| What | How | Cost |
| --- | --- | --- |
| The tables of indirect branches need an address below 2 GiB | They stay there, read-only. The rare promotion of an entry stores through the far mapping. | Two instructions on a miss |
| The table of returns is stored to at each call | It lies above 4 GiB, and the high bits come with the index. `%gs` would have cost nothing, but guests may use it. | One instruction in each call and return |
| A fixed-address program's data is out of reach of a 32-bit distance | An address-size prefix makes the distance wrap round. | One byte |

Against the build before, modelled Go, Python and Perl took 1.04, 0.88 and 1.00 times the CPU time, as medians of seven pairs on a busy machine, where single pairs ranged from 0.65 to 1.33.
A recursion that does little but call took 1.03 times as long, over 25 pairs.
`test_a_store_through_a_truncated_pointer_faults` tries every 32 KiB, and replaces the test of the worker's exact address, which a store can still reach.

## A check before each store

Once `cpu: free` ran from translations too, the check could be built: "Guard guests' stores against the worker's memory". Each store through a pointer went by the table that
[displaces low memory](../../decisions/machine/sharing-low-addresses.md), whose entries for the worker's own addresses led nowhere. That is three or four more instructions, and no branch.
The store to the worker's data then faulted, and no digest changed. These are CPU seconds, in five alternating pairs on a busy machine:

| | without | with | ratio of medians |
| --- | --- | --- | --- |
| Perl | 1.53, 0.73, 1.78, 1.87, 1.88 | 1.55, 1.78, 1.99, 2.04, 2.06 | 1.12 |
| xz | 3.13, 2.98, 1.71, 3.35, 2.91 | 2.98, 3.48, 3.06, 3.46, 3.10 | 1.04 |
| Python | 2.37, 1.60, 1.76, 1.49, 1.83 | 1.73, 1.71, 1.80, 2.46, 2.69 | 1.02 |
| Redis | 2.87, 2.23, 2.04, 2.85, 2.68 | 2.88, 2.84, 3.32, 2.61, 2.83 | 1.06 |

An earlier series gave 1.05 for Perl, 1.11 for xz and 1.12 for Redis. The noise is as large as the cost, so we know only that it is up to about an eighth.

It was taken out again. Every run would pay that, and most of the target would remain: other guests' memory and all their kernels, stores by the stack pointer, and everything under `cpu: measured`.
Closing the first two means changing the table at each switch of guest. Checking only under `isolate`, which hides other guests already, is left to try. It needs a second set of translations.
[A fence round each space](../machine/bug-wild-stores-changed-other-guests.md) came later.
