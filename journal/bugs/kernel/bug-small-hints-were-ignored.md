# A small private mapping's hint was ignored

**How it showed.** `mmap` gave another address than the free one that it was asked for, if that lay outside the process's slot.

**Found by:** a review of [the fix for shared mappings](bug-open-mpi-5-and-openssh-10-do-not-work.md) (model-run).

**Cause.** It was by design: to follow the hint, the process must [roam](../../decisions/machine/roaming-processes.md), as every Go and node program then would.

**Fix.** Those two give hints only for anonymous reservations with `PROT_NONE`. Every other hint now counts.

**Test.** `test_a_private_mapping_goes_to_the_free_address_that_it_hints_at`.

**A failed try, and a wrong guess.** Following every hint was built, and was on the main branch for some minutes. Twelve node guests took the same time. We had guessed that Go would not roam, as its first hint is below 1 TiB.
But it tries the next, so it did, and `conformance.signals.small_stacks` crashed after a restore: the tests' scan for stray pointers moves the worker's heap to where a process that roams clears its addresses.
Moving every Go program, and changing that scan to allow it, was not worth a hint that neither program needs.

**Still open.** The hint of such a reservation is ignored, if it is under 1 GiB. So is any between low memory and 1 TiB, since the worker's heap may grow there. Both are expected failures of that test.

`conformance.memory.only_its_own` had asserted that a hint at the next guest is ignored. It now does so for a closed reservation, and checks that a hint which is followed takes nothing from that guest.

**Tries at breaking,** by a tester of the fix (model-run): node, WebAssembly, Java 17 and 25, etcd, Chromium and .NET's compiler kept their digests and files through a host's crash. A log of moves showed that only ZGC and
Chromium roam, for reservations of gigabytes, as before. The crash of the failed try was the tests' own: with their heap below 1 TiB, where the worker's is, `small_stacks` roams and is restored.
It lies there now, and `conformance.memory.hinted_far_away` roams through restores. `only_its_own` still had the distance between guests of an older layout, so it met no neighbour. It now checks that distance.

**Go's `-race`** needs its heap at 768 GiB, and gave up with "too many address space collisions". A process that roams now owns the addresses from 64 GiB, and such a program has roamed already for its shadow memory.
A mere hint below 1 TiB still moves no process, since every JVM gives some. The tests' heap moved to 54 GiB. Test: `test_go_finds_races_in_a_guest`.
