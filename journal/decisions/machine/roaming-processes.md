# Programs that choose their own addresses

## Problem

A process had the 55 GiB of its slot, and nothing else. Three kinds of program want more:

| Program | Asks for |
| --- | --- |
| MongoDB 8, through tcmalloc | 1 GiB at random addresses, whose high bits tag the kind of memory. It gives up after many refusals. |
| Mono | `MAP_32BIT`, from a position-independent executable |
| LMDB, ZGC, WebAssembly | Terabytes of addresses, or 10 GiB many times over |

## Options

Larger slots mean fewer guests, and would not help tcmalloc. A reservation that exists only on paper would not either.

But a host process maps one guest alone, so in it the other 1,919 slots are empty. A process that asks for such a mapping
now moves to a host process, by the same copy that a crowded worker makes, and may then use those 120 TiB. It pays a few
microseconds for each wake-up from then on. No other process pays anything.

## Keeping it repeatable

Whether the process was in the worker depends on placement, so the guest must not see the move. The call is put off and
tried again once, with or without a move. What is granted depends only on the slot's number, which is the guest's own.

## Which hints count

At first only those of 1 GiB or more, and then [of shared mappings](../../bugs/kernel/bug-open-mpi-5-and-openssh-10-do-not-work.md), so that Go and node would stay in the worker.
[Now all do](../../bugs/kernel/bug-small-hints-were-ignored.md) from 1 TiB up, but for the small closed reservations that those two make.

`RLIMIT_AS` still reads 55 GiB. MariaDB and .NET size their reservations by it, and so stay in the worker.

AddressSanitizer needs the addresses where the worker's own code and heap lie, and still does not start.
