# A stepped branch did not wait for a cold mapped page

**How it showed.** Under `cpu: free`, a program that called through a pointer in a mapped page that was not cached, just after a sleep,
took 85 µs less in the variation "stepped" than in the others. So its digest could depend on when the host chose to step it. A call with
its stack in such a page did the same, and so did `popf` in translated code.

**Cause.** `Stepper` carries out branches by hand, with `copy_from_user` and `copy_to_user`. Those borrow a cold page, and only a system
call waits for what was borrowed. A thread is stepped to learn its working set, and to look for a spin, at times that do not repeat.

**Fix.** A branch whose pointer or stack awaits its page is left for the CPU, as one that would fault is. `popf` and `iretq` fault
there, and so wait. So do `xsave` and `fxsave`, which the worker carries out too.

**Test.** `conformance.machine.branches_through_cold_pages.free_guest`. `ret` and `iretq` take the same paths, and have no cases of their own.

**Cost.** Two lookups in the table of regions for each word of memory that a stepped branch uses.

**Tries at breaking it.** `ret`, `ret N`, an indirect `jmp`, calls with the pointer and the stack in cold pages, `pushf`, `popf`
of 16 and 64 bits, `leave` and `iretq` were run within a page and across two, in a movable and a fixed-address program, under
`modelled` and `free`. Every variation gave the same result.

The wait of `xsave` and `fxsave` at first never ended: a review found that its own test timed out. Its fault was raised as a load's, so the page came but was
never made dirty, and a store must wait for that too. Each fault that the worker raises now names its kind of access.
It also waited for 832 bytes whatever was asked for, so an `xsave` without AVX at the very end of a file got `SIGBUS`. That is mended and tested too. Holes in `/dev/shm`, areas across
two pages, and unaligned, read-only and private ones gave Linux's results.

A later review stored 120 areas of `xsave` and `fxsave` into and across cold pages of shared and private mappings, under all three models. None hung,
and each kept its register.
