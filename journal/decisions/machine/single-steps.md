# Single steps: finding spin loops, and learning what to prefetch

The mechanism that this describes has gone: see [Running `cpu: free` from translations](translating-free.md).

## Spin loops
A thread that waits on memory makes no call, so it never gives up the core to the thread that it waits for. Switching
away after some real time would end that, but where the thread stopped would then differ from run to run. We may switch
only from a loop that is shown to change nothing, at a point that does not depend on when we looked.

Equal registers are not enough: a counter in memory has them. So each step's inputs are hashed, which are the registers,
the vector state and the memory that its operands name. Two equal rounds prove that all later ones are equal. The thread
is then run on to the least of the loop's states. `spin_stops_repeat.c` and `long_computation.c`, in
`tests/conformance/machine`, check both directions. Loops that do change something came later: see
[counting-instructions](counting-instructions.md).

## The trap flag was too slow
We first stepped with the trap flag, and guessed 3 µs a step. In our virtual machines it is 16 µs, against 3 µs for a
protection fault, presumably because a debug exception goes through the hypervisor. A Python loop with no calls spent
35 s in the host's kernel for 64 s of its own. That version is in the commit "Run guest threads inside the worker:
arenas, address spaces, traps and host processes".

Now an instruction is copied to a scratch page, followed by a jump back to the worker, and branches are carried out by
hand. The trap flag remains for x87 and string instructions. Call-free computing costs 1.4 ns a step against 1.3
natively. A fault in this code would corrupt a guest, so every conformance program also runs with its first hundred
grants stepped, and must give the same hash. So did the JVM, node, Python, etcd, redis and openssl.

## Learning a working set
With dozens of guests on a core, a profile of redis is flat and full of short functions that miss the cache. Stepping
through eight wake-ups showed 608 different lines, of which 236 recurred in at least four. Those lay in 120 pages, behind
66 lines of page tables. Layout is deterministic, so guests that run one program have them at the same offsets, and one
lesson serves them all.

With the trap flag a lesson took about a second, which is more than it could save in a ten-second run. That is the commit
"Learn a program's working set by single steps, and prefetch it (experiment)". From the scratch page it takes about 20 ms.

Runs of one build varied twofold with the machine's load. So each variant shared a core with a baseline run, and the
figures are the change in CPU time a packet, in three such pairs. The workload is Corvid on one core.

| Prefetched at each cold wake-up | 45 guests | 135 guests |
| --- | --- | --- |
| Data lines seen in two of eight traces, and one line of each code page (kept) | −7%, −8%, −13% | −9%, −14%, −18% |
| The same with every code line | | −6%, −6%, −8% |
| Every line seen even once | | −6%, −7%, −9% |

We had hoped for 40%, which is about what those misses cost. But a prefetch is far from free: issuing the list is 15% of
all samples, so longer lists lose. It seems that the core can have only so many misses and page walks in flight. Three
attempts to ease the page walks changed the time by 3% or less, either way: one code line for each line of page tables,
asking first for one line behind each line of page tables, and both with only the lines seen in four traces.

Nothing is prefetched unless eight other guests have had a grant since this one's last. Workers keep in step, so a lesson
in one would hold up all the others; lessons therefore start at the same virtual instants everywhere, two in each
doubling of the time.
