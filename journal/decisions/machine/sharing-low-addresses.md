# Fixed-address programs share a worker, with their low memory displaced

This was built twice. The first form, on top of 0.3.0, was shelved: its code is in commit 56b99585, and "kept" means kept there.
[The last section](#the-second-form) is the one that we have.

## Problem
All copies of a fixed-address executable want the same addresses, so a worker held one, and each other got a host process.
That is every default Go build, and Debian's etcd, Python and node. `benchmarks/runtimes/compare.py` builds one Go echo
program both ways. With 38 guests on a core a packet cost 58 to 83 µs of CPU in the default build and 11.5 µs as a PIE. Go's
monitor thread wakes several times for each request, and each wake-up [passed the turn](passing-the-turn.md).

Figures are from a virtualised AMD EPYC whose other cores were all busy. Those in one row or sentence were taken together.

## Options

| Way | µs a packet, `free`, 38 Go guests on a core | |
| --- | --- | --- |
| A host process each | 58 to 83 | What we had |
| Move the mappings into place for each wake-up | 401 | Built |
| Leave them elsewhere, and have translated code add the distance | 12.2 | Built, and kept |
| The same source as a PIE | 10.5 to 14.9 | The floor |

The second is the commit "Keep fixed-address programs in the worker, and swap their low memory into place to run". Moving one
guest's mappings out and the next one's in costs about 80 µs. Moving only the data would not save it: an earlier model of
that took 33 µs, against 13 for the futex. It stayed as the fallback, and that made the third way small. Forks, checkpoints,
`mprotect`, single steps and every instruction that is awkward to redirect just put the memory back first. Only the kernel's
copies, the decoder and the count of pages had to learn of the distance. We missed one user of the host's page tables at first: core
files had zeros for a displaced program's variables, until they too put the memory back.

Not built:
- Copying the written pages in and out. etcd has 720 KB of data and Python 1.5 MB. Python writes reference counts all over
  it, and pages that are only read differ between guests too, since they point into different slots.
- Processes that wake each other. The model's 7 µs would leave Go three times slower than its PIE.
- A segment base on every access. Pushes and calls take no segment, and the slot would have to move with it.

## Which instructions add the distance
Checking every access would slow all code, libc's included. Instead nothing is mapped at the low addresses while a displaced
guest runs, so an instruction that needs the check says so by faulting. Its block is translated again, the old code's first
bytes become a jump, and the thread goes on at the same instruction in the new code. etcd teaches a worker about 11,000.

The check must leave the flags alone, and one instruction often serves both a global and the heap. So the addend comes from a
table of 256 words, indexed by bits 40 to 47 of the address. Zydis encodes the instruction again with one more register.

Two refinements were tried on corvid-store with 15 members on a core, and dropped:

| | Time in translated code | All CPU |
| --- | --- | --- |
| Also map the program's constants at their own addresses, for all guests; 2,500 faults instead of 10,750 | −5% | −2% |
| Drop all translations once warm, and keep the list of instructions, so that no block has a jump to a second copy | −7% | −5% |

The first was worth 2% of Python's translated time. It needs every guest of the worker to map the same file there, and the
second needs to know when a run is warm.

## `cpu: free`
Such a guest runs its own code, which cannot add anything, so while displaced it runs translations. That is a loss for a
guest that computes much. After a million cycles in a grant it goes back into place, and it keeps an account of estimated
losses against the passes that it has saved. At 0.25 s it moves to a host process, as before.

Against a host process each, on one shared core, etcd then takes 0.84 of the CPU time and Python 0.93. node got slower, from
104 to 179 µs a packet, and the account did not notice. Under `free` each block of generated code checks its own bytes. A
guest that generates code now moves out at once, and costs what it did.

We assumed that translations were indistinguishable from code in place, because every conformance program also runs
counted. A comparison of 57 odd instructions showed otherwise. A `ret` to a non-canonical address faulted at its target and not
at the `ret`, `fnstenv` gave zero for the last x87 address, and far returns were refused. Now that placement chose between
the two, these changed digests. A displaced guest therefore hands over to its own code before any fault, any emulated
instruction but `rdtsc`, and any x87 instruction. Its indirect branches first load from an address that is bad if the target is.

A tick does not stop translated code, so such a guest's real CPU time piled up unsampled. It was then reported as "2 s of
real CPU time in 0.001 s". It is now sampled at each call.

## What it did not do for corvid-store
We expected etcd to gain as Go's echo did. With 18 members on a core and the store's load, in thousands of samples:

| | etcd's own code | Our kernel and network | Linux | All |
| --- | --- | --- | --- | --- |
| 0.2.0 | 5.7 | 2.8 | 4.3 | 13.5 |
| Displaced, `free` | 6.5 | 2.1 | 1.1 | 10.3 |

etcd's own code is most of the cost, and it runs cold: each message is a wake-up of its own. So even a free switch bounds the
gain at about 1.5 times, and translation takes some of that back. With three times the load on each member, as at the hot
sites, the gain was 1.15 times. Loading 32 MB gained nothing. With 12 groups on two cores, three seeds ran 0.97, 1.29 and
1.14 times as fast as 0.2.0, against a target of 2. These did not help either:

| Tried | Time in etcd's code | All CPU |
| --- | --- | --- |
| Huge pages for all anonymous memory, which breaks the count of pages | −10% | No gain |
| Prefetch 4,000 lines instead of 600 | −6% | −1% |
| The same, learnt for each call that a thread wakes from | −7% | −1% |
| The same, learnt for each guest | −10% | +25% |
| No prefetching of the program's lines | +5% | +2% |

With 200 groups only 13 of 32 cores were busy. The hottest keys belong to the first groups, which all lie in one metro, so
five sites' workers had four times the others' work. Forcing those sites onto two or three workers each took their slowdown from 4.0
to 5.9 and 6.9, in one run each: their lookahead falls from 1 ms to some microseconds.

## Other runtimes
Nineteen node servers in a worker left translated code 64 times a request to find where a return led. Each has its own copy
of V8's built-in routines, at the same low 16 bits, so they all missed the first table and overfilled the second. Four times
the entries took 8% off the run. Java did not change.

What remains for node, Python and Java is their own code, at 55 to 75% of the time. asyncio also maps, shrinks and unmaps
256 KB for each read, which is about 15% of Python's.

## On 32 quiet threads
Three alternated pairs with release 0.2.0, `free`. The 600 Go guests went from a slowdown of 1.54 to 0.38, and their PIE from 1.44
to 0.40. So with 19 guests on a core 0.2.0's host processes cost CPU time, 97 s against 51, but little wall time, and most of that
gain has some other cause, which we did not look for. corvid-store with 200 groups of 0.5 MB got *slower*: 8.4, 6.1 and 6.6
against 6.8, 5.6 and 5.4. Its pace is set by the hot sites, where displacing gains least, and it now takes checkpoints too. We did not
tell those two apart.

## The second form
By 0.8.0 `free` ran from translations too, so none of its section above was needed. But the worker could no longer leave one guest's memory
in place, since [a neighbour's null array would reach it](../../bugs/engine/bug-stray-pointers-reached-others.md). So every fixed-address program in the worker is displaced, and
`Range::data` adds the distance for all of our own code. Checkpoints, `mprotect`, core files and faults no longer move anything.

| CPU seconds on one core, with equal digests | A host process each | Displaced |
| --- | --- | --- |
| corvid-store, 6 groups of 2 MB, 4 s of load | 23.7 | 15.9 |
| of which in translated code | 7.7 | 6.6 |
| of which in Linux | 5.7 | 1.3 |

These two ran at once on neighbouring cores, and `isolate` gave the first column. We had expected etcd's own code to get slower, and it got faster: a change of address space
had also cost it the TLB. With 38 Go guests, sharing one core with their PIE twins, the default build took 1.02 times as long, and its translated code 1.14 times.
In 0.7.0 it took 2.6 times as long. With 600 guests on 32 cores, three alternated pairs had loaded slowdowns of 0.46, 0.60 and 0.63, against 0.50, 0.79 and 0.59 as PIEs.
One pair of 0.6.0 had 1.53 and 1.43, for 115 and 67 CPU seconds. So there, as in 0.2.0, host processes cost CPU time but little wall time, and the gain in wall time is not this change's alone.

What we did differently, and why:

- **The table of addends is indexed by bits 31 to 46.** With bits 40 to 47, any wild address under 1 TiB was displaced, and could land in another guest.
  Now only the first 2 GiB are, and nothing else lies that near an annex.
- **Annexes lie at no power of two from any slot,** as arenas do. A search found such room only after every third slot, and just enough for three.
- **Arrays that are named outright are redirected at once,** and the instructions that have faulted are a bitmap that outlasts the translations.
  So [renewing the translations](renewing-translations.md) leaves no second copies, which is the refinement that we had dropped.
- **Displaced spaces have modules of their own.** At first all shared one translation, with a distance of zero for those in place. But the cost is the seven cycles
  that each such pointer waits for its addend, whatever that is. A Python that only computed took 4.5 s displaced, and 3.0 s with plain translations in a host process.
  So such a program [now moves out](which-process-the-worker-holds.md).
- **The working set that is prefetched takes in low memory.** That took 3% off the Go echo and 2% off Python's, with both builds sharing a core.

Not built: `%gs` as the distance would save one load for each named address, but guests may use it. A compare and a conditional move would save five of the seven cycles, but
change flags that a fault or a core file could show.

As a check, every conformance program in C was linked once with `-no-pie`, and run with all its variations. Two of 256 failed: one unmaps `0x400000` on purpose, and the other failed as a PIE too.

We still do not know why the first form made the store slower at full size. Its checkpoints, which 0.2.0 did not take, are the likeliest cause.

### A review
Reading found one crash. A fork copies a small space through the parcel, and each full parcel passes the turn, which displaces low memory. If that had been put in place, as for
a static stack, the rest was read from where it no longer was. The copy now displaces first. Our test had forked with too little static data, and never from such a stack.

These found nothing more:

| Tried | Judged by |
| --- | --- |
| 480 drawn programs of strings, atomics, x87, `xsave`, calls, faults and changing code, on static data and under a timer | Native output, and every variation |
| 160 runs of drawn memory calls and forks, half of them on static data | Every variation, and 0.7.0's output for 90 |
| Stack overflows by each kind of call, also stepped; C++ exceptions; Python's `multiprocessing`; node; Go; three JVMs | Native output, and one digest under several placements |
| The last five, in a build that renews its translations at every look | The usual build's digest |
