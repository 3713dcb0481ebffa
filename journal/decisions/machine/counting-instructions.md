# Stopping any loop at a place that repeats

The translator that this describes was later replaced: see [Translating always](translating-always.md).

## The problem

[Single steps](single-steps.md) end a loop only if it changes nothing. That left `while (!done) ++n;`, and also bare
waits in Java, node and bash, whose runtimes keep counts of their own. Virtual time stood still, and the run failed after
60 s. It is not only a toy's problem: MongoDB as a replica set waits like that at its election.

Where such a thread stops shows in `n`, so it must not depend on real time. Hardware counters would do, but our virtual
machines have none. And whether to stop a thread at all must not depend on real time either, or a finite computation
would be stopped on a slow host and not on a fast one.

## Designs that we did not build

| Design | Why not |
| --- | --- |
| Count always | Every guest would pay what the figures below show: translating takes over a second for one JVM's start. |
| Prove that the changing values never steer the loop | True of `++n`. But the JVM's and V8's counters do steer it, into the compiler's policy code and back. Nor would it say where to stop. |
| Stop at the first state whose hash ends in many zeros | We may have run past it before we began to look. |
| Count visits to one probe, planted in the loop | A visit can take a cycle or a second, so real time says nothing about how many we have missed. |
| Snapshot a guest at its calls, or log its packets, to go back alone | All guests would pay on the hot path for what few need. |
| Slice an endless stretch from its very start | Its counts would be more lifelike. But each guest would need the run repeated for its own sake, one after another. |

## What we built

The rule speaks only of instructions: a stretch that passes 2³⁴ of them is stopped, and its process is sliced from then
on. Real time is used only as a bound. At no more than 64 instructions a nanosecond, 110 ms cannot hold half the limit,
so that much runs natively. The other half is counted. A stretch that ends within it was under the limit, and nothing
happened. One that does not may be over, and we have lost its start. The run already knows how to go back to a
checkpoint, so it does, with a note to count after that call. The note changes no result, so it need not be stored, and
can be as broad as we like: it covers every guest that runs the program.

The limit is a trade. A spin costs one and a half times the limit to find, and the native allowance is a fixed share of
it. At 2³⁴, nothing in the tests of the examples and languages leaves native code. Ceph's OSD does, for 70 ms. Most
programs that only compute are spared by another test, also a function of the guest's state: if nothing in the guest
could interrupt the stretch, there is no point in stopping it.

Three things keep the place the same however a guest is run:

- A translation checks the count only where it leaves its path, so the last hundred instructions are run singly. The
  shape of translations can then change without changing a digest.
- A thread stops only after a branch of its own, and jumps to and from our stubs count for nothing. Otherwise
  `rewrite_calls` would show.
- A loop that changes nothing is still set aside for free. That proof comes at a real time, and so would race with the
  limit. A look twice as long as any other, made exactly at the limit, settles it.

Every conformance program now also runs wholly counted, and must give the same hash. So did bash, Python, node, Go, the
JVM, `javac`, gcc, openssl, xz and zstd, all at the first try.

## What it costs

CPU seconds for one call-free computation beside a sleeping process, as medians of three, side by side on a busy machine.

| | Natively | Before | Now |
| --- | --- | --- | --- |
| C | 0.31; 3.1 | 0.33; 3.3 | 0.33; 6.2 |
| Python | 0.37; 2.9 | 0.30; 3.6 | 0.72; 10.5 |
| Java | 0.15; 0.39; 2.9 | 0.47; 2.7; 26 | 1.5; 12; 37 |
| node | 0.18; 0.55; 3.7 | 0.53; 2.4; 20 | 0.91; 13; 45 |

We first took all of Java's and node's loss for the translator's. Much of it was there before: the compiler's thread never
gets the core, so the loop stays in the interpreter.

We had hoped for translations within twice native speed, which plain C meets. An interpreter leaves its path at every
bytecode, and each exit borrows a register. Saving and restoring one took 2.3 ns in a loop on this CPU, where adding to a
word in memory took 0.4 to 0.8.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A load from a far address uses its own destination as the base, and borrows nothing | The C spin, counted from its start | 10.9 s | 3.0 s |
| Writable code is checked by a sum that needs no flags, not compared word by word | `java -Xint`, two pairs | 6.4, 9.2 s | 6.2, 7.1 s |
| During a long count it is write-protected instead | Java, 1.3 s uncounted | 5.6 s | 2.9 s |

The first two are in the commit "Make counted code cheaper where it can change or refers far away, and count fewer
stretches". Sliced processes still use the sum, since their other threads make calls, and the host cannot read a file into
a protected page.

## What is left

Each process that spins pays for the whole limit, and each new place repeats those since the last checkpoint. Ten
guests that spun at six places took 124 s on four cores. VM guests are not counted at all.

## One limit on a computation

The kernel used to give up after 60 s of CPU time and a VM after 20 s, whatever `--stuck-timeout` said. We could have
passed the flag down, but the coordinator already sees a grant that does not end, so both limits went. That loses the
program's name from the message, and gains a run that `resume` can try again with a longer timeout.
