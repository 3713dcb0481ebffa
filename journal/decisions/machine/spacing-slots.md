# Spacing the slots

## The problem

Slots of 64 GiB lay end to end, and every guest has its variables at the same offset in its slot. So a pointer with
bit 36 flipped was a valid pointer to the same variable in the next guest. Linux would have killed the program. We changed
a neighbour, and only if the two shared a worker, so the result depended on the plan.

## Options

The low 32 bits of the bases have to stay equal: skewing code once took a GET from 5.8 to 10.5 µs. That leaves 30,720
places, 4 GiB apart. We asked that no address of a slot, plus or minus any power of two, lie in another slot.

| Layout | Slots | What still lands |
| --- | --- | --- |
| Only even-parity numbers | 960 | Adding 64 GiB, whenever it carries |
| A stride of 192 GiB | 640 | 192 GiB, 384 GiB, 3 TiB: exactly on the same variable |
| A stride of 320 GiB | 384 | 320 GiB, 5 TiB |
| A prime number of 4 GiB steps | | Powers of two, for the primes that we tried by hand (73, 83, 89, 97) |
| Greedy search, with no distance of 15 × 2ⁿ or simpler | 335 | Multiples of 64 GiB between close ranks |
| The same up to 31 × 2ⁿ, and no multiple of 64 GiB within 15 ranks | 301 | Nothing round |
| The same up to 63 × 2ⁿ | 218 | Nothing round |

We expected to need a table. But the search for 301 came out periodic: three slots 324 GiB apart, every 1,228 GiB. Of the
150 ways to slide that pattern along, 14 also keep the worker's heap, its mappings and the packed arenas out of reach,
with 300 slots.

## Why 300 is enough

A worker already held at most 300 guests, because of Linux's limit on mappings. The planner had two rules, a count and
distinct slots, and checked the second only afterwards. Now it has one, and packs by it. Guests that are pinned to a host
in a pattern can clash sooner than before, which costs an extra worker.

Protection keys would stop every stray write, not only round ones, but there are 15 of them, and older AMD hosts have
none. `isolate: true` remains the whole answer.
