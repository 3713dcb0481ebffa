# A small private mapping's hint was ignored

**How it showed.** `mmap` gave another address than the free one that it was asked for, if that lay outside the process's slot.

**Found by:** a review of [the fix for shared mappings](bug-open-mpi-5-and-openssh-10-do-not-work.md) (model-run).

**Cause.** It was by design: to follow the hint, the process must [roam](roaming-processes.md), and we feared that every Go and node program would.

**Fix.** Every hint counts. The fear was mostly wrong. Go's hints lie below 1 TiB, where no process can map, and a node that is a fixed-address program has its own host process anyway.

**Test.** `test_a_private_mapping_goes_to_the_free_address_that_it_hints_at`.

**Cost.** node's heap is scattered, as on Linux, so its digests change. Twelve guests that made garbage took 3.1 s, and 3.3 s before, as medians of three on a busy machine whose runs varied by a third.
A position-independent node now leaves the worker.

**Still open.** A hint between low memory and 1 TiB is ignored, since the worker's heap may grow there. That case of the test is an expected failure. To open that range would move every Go program that
is not already in a host process; it was not built.
