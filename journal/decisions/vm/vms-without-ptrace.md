# VMs without `ptrace`

## The problem

A VM cost 21 to 32 times a process guest for Redis, etcd and bulk TCP, and 49 MB with Redis in it. Three round trips through the host explained most of that: 17 µs for each system call under `ptrace`,
28 µs for each message to the worker, of which 18 came from trapping `cpuid` on one side only, and one such message for each packet. Each boot also had its own translations and its own copy of every library.

## Where programs run

| Design | Verdict |
| --- | --- |
| The busiest program runs in the kernel's process, and the rest stay under `ptrace` | A prototype gained 2.5 to 3.1 times, and 1.6 for PostgreSQL. It keeps both mechanisms and a policy between them. |
| One host process, whose mappings are dropped at each switch | Not built. By estimate a PostgreSQL backend would fault 200 pages in again for each query. |
| One host process, in which translations add an offset to each address | Not built. `push`, `call` and strings take no segment. |
| **A host process for each address space, with the kernel mapped in all** | Chosen. |

In the last, the kernel's variables are shared memory, and the kernel simply goes on in another process. That made the memory file the whole state, which checkpoints needed anyway.
Since programs run as translations, `syscall` became a jump and needs no signal: a whole call takes 0.6 µs, where one caught by the host takes 1.8. Init is translated too, so nothing traps `cpuid` or `rdtsc`.
The second trap went last, once workers had lost theirs: with it on one side only, etcd took 5.4 s for 4.6, in one pair of runs.

The kernel had to move above the programs' addresses. It is now compiled as position-independent, which also gives it plain calls. The static C library has guarded calls to absent weak symbols, which cannot reach address 0 from there.
`-z noreloc-overflow` does not cover those, and a list of them would differ by release, so the linker is told to go on, and the build checks that no other symbol is missing.

Debug registers can only be set by a tracer, but they outlast it. So the first process attaches for a moment, and only a debugger's watchpoints need `ptrace`.

## Each change's gain

CPU seconds for the whole command on one core, one run each, at a load of 30 to 120. Equal runs differed by up to a half, so only large steps mean anything.

| After | Redis | etcd | 300 MB of TCP | 50 Redis and clients, MB |
| --- | --- | --- | --- | --- |
| 0.13.0 | 17.3 | 23.5 | 34 | 2,500 |
| No `ptrace`, a futex for the link, shared translations | 3.9 | 5.0 | 11.5 | |
| Arrivals in batches, and a credit for sending | 3.5 | | 7.2 | |
| The uplink's coming starts in each grant | | | 3.2 | 1,747 |
| The count in a register, and the guard | 2.7 | | | |
| Borrowed pages, and unwritten records of free pages | | | | 869 |

The credit was a wrong guess. It let the kernel send while the uplink surely had room, but bulk TCP keeps that full, so 180,000 of 207,000 segments still asked. The starts of the waiting packets let the kernel
work out the exact instant with no copy of the link's arithmetic. The digest was the same before and after, and the worker checks each such instant.

At the end, 0.15.0 and the new code ran in turn, three times each, at a load of 110 to 150:

| CPU seconds | 0.15.0 | Now | Gain of medians | Process guests |
| --- | --- | --- | --- | --- |
| Redis | 18.2, 18.7, 20.6 | 3.0, 3.3, 4.2 | 5.6 | 1.2, 1.5, 1.5 |
| etcd | 26.1, 26.5, 29.2 | 6.4, 7.3, 7.3 | 3.6 | 1.5, 1.6, 1.7 |
| TCP | 33.8, 39.5, 44.4 | 2.8, 3.3, 3.7 | 12 | 1.0, 1.05, 1.1 |

corvid-vms ran once at full size, with 1 s of load, on a machine that gave it 4.9 cores on average. It took 16.8 GB, and the loaded second took about 83 s. That suggests a slowdown of 13 on 32 free cores at best, which was not measured.

## Sharing translations

A missing translation used to stop a thread, which then paid, drew chance and could be preempted. With shared translations that would tell a guest what its neighbours had run. So such a stop now leaves no trace, and three things had to follow:

- Whether a page may change is noted in the guest's memory when it is first run, and not judged again when the host's cache is refilled.
- A block checks the next page and its own bytes before anything else, so a thread stops alike with a translation and without one.
- A jump within a page never looks at the budget on its way through the dispatcher, since it would have been direct had its target been translated.

Three ZooKeepers gave one digest on one worker and on three. Three Redis servers gave one digest with all translations dropped at every 3,001st request for one.

## The guard

Protection keys would be free, but not every host has them. `mprotect` at each call would cost more than the call. A compare and branch needs dead flags, which a block that ends in a call seldom has, and a stub for each access.
So translations keep the base of gs, and a probe is two instructions that change no flag: rotate the address, and load from a table of which only the start is mapped. The same probe of r11 tests the budget.
Most wild addresses are nowhere near the host's, and for those the kernel skips the probe, so that masks, empty strings and the kind of fault are the CPU's own business.

Moving the count from memory into r11, and testing it only where a loop can close, more than paid for the probes.

## Borrowed pages

Redis had 15 MB of libraries in its page cache, and 7 MB of records for pages that it never used. The first version let `page_address` give the worker's copy of a borrowed page. The kernel can hold such an address while time passes,
and after a restore it led into another worker's files. A review of checkpoints found that, and such a page is now taken back into its frame first.

## Cores

A worker with VMs used to keep its first core, since its kernels would have been left behind. One run so kept eight workers on one core for good. The link now takes a kernel's processes along, and that special case is gone.

## Tried, and not kept

- **A dispatcher at each indirect branch,** for the predictor's sake. Python took 5.7 and 5.9 s, against 8.0 and 6.4 with the shared one, and 6.3 twice with only jumps inlined. That is too near the noise for 150 bytes at every return, when servers already wait on their caches.

## What stands in the way

The profile of corvid's small scenario with VMs is flat: Linux itself 28%, translations 21%, the host's kernel 26% and the worker 18%, and no function of Linux has over 1.5%.
A request there takes 3.5 turns of the link, and about half of those bring no packet, but serve Linux's own timers. Each turn is two switches of process, after which the caches are cold. Only a kernel inside the worker's process would avoid them.
A page fault still takes a signal, a mapping and two faults of the host, about five times a process guest's, so a script that starts a thousand programs takes 4.6 times as long.
